#!/usr/bin/env python3
"""A command provisioner whose instances are EC2 machines. It needs boto3.

EC2 allows about two RunInstances requests a second, so one request launches many machines. They
all get the same tags, one for each instance id: "headstart/ID" holds the launch index of the
machine that has this id. A machine is therefore identifiable from the moment that it exists.
"""

import argparse
import hashlib
import os
import re
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

EXIT_RETRY_LATER = 75
TAG_PREFIX = "headstart/"
# A machine has at most 50 tags. Ten remain for the launch template's.
MAX_LAUNCH_COUNT = 40
MAX_FILTER_VALUE_COUNT = 190
LISTING_TIMEOUT_S = 8
LIVE_STATES = ["pending", "running", "stopping", "stopped"]
RETRY_LATER_CODES = {"RequestLimitExceeded", "IncorrectInstanceState"}

# cloud-init runs this at the first boot. The enabled unit starts again after a stop.
USER_DATA = """#!/bin/sh
set -eu
launch_index=$(cloud-init query ds.meta_data.ami_launch_index)
set -- {instance_ids}
shift "$launch_index"
{zone_command}
systemctl enable --now --no-block "headstart-worker@$1"
"""


class RetryLaterError(Exception):
    """The call will succeed after a state change that is in progress."""


@dataclass(frozen=True)
class Machine:
    instance_id: str
    ec2_id: str
    state: str


def split_list(values: list[str], max_size: int) -> Iterator[list[str]]:
    for start in range(0, len(values), max_size):
        yield values[start : start + max_size]


def describe_machines(ec2: Any, instance_ids: list[str]) -> list[Machine]:
    """Returns the live machines of instance_ids, which may contain the wildcard "*"."""
    machines = []
    for id_group in split_list(instance_ids, MAX_FILTER_VALUE_COUNT):
        pages = ec2.get_paginator("describe_instances").paginate(
            Filters=[
                {"Name": "tag-key", "Values": [TAG_PREFIX + name for name in id_group]},
                {"Name": "instance-state-name", "Values": LIVE_STATES},
            ],
            PaginationConfig={"PageSize": 1000},
        )
        for machine in pages.search("Reservations[].Instances[]"):
            for tag in machine["Tags"]:
                instance_id = tag["Key"].removeprefix(TAG_PREFIX)
                if (
                    tag["Key"].startswith(TAG_PREFIX)
                    and tag["Value"] == str(machine["AmiLaunchIndex"])
                    and (id_group == ["*"] or instance_id in id_group)
                ):
                    machines.append(
                        Machine(instance_id, machine["InstanceId"], machine["State"]["Name"])
                    )
    return machines


def launch_machines(ec2: Any, instance_ids: list[str], template_name: str) -> None:
    existing_ids = {machine.instance_id for machine in describe_machines(ec2, instance_ids)}
    new_ids = [name for name in instance_ids if name not in existing_ids]
    sent_ids: list[str] = []
    try:
        for id_group in split_list(new_ids, MAX_LAUNCH_COUNT):
            try:
                launch_group(ec2, id_group, template_name)
            except BotoCoreError:
                # Without a response, the machines may exist.
                sent_ids += id_group
                raise
            sent_ids += id_group
    except (ClientError, BotoCoreError):
        # The agent repeats a failed call in halves, whose groups have other tokens.
        wait_until_listed(ec2, sent_ids)
        raise


def get_zone() -> str:
    """Returns the agent's node.zone, or an empty string."""
    zone = os.environ.get("HEADSTART_ZONE", "")
    if not re.fullmatch(r"[A-Za-z0-9._-]*", zone):
        sys.exit(f"HEADSTART_ZONE must be an availability zone, found {zone!r}")
    return zone


def launch_group(ec2: Any, instance_ids: list[str], template_name: str) -> None:
    """Repeating this request launches nothing more, because its token derives from the ids."""
    tags = [{"Key": TAG_PREFIX + name, "Value": str(index)} for index, name in enumerate(instance_ids)]
    words = " ".join(instance_ids)
    zone = get_zone()
    # EC2 refuses the request if the template's subnet is in another zone.
    placement = {"Placement": {"AvailabilityZone": zone}} if zone else {}
    zone_command = f"echo ZONE={zone} > /etc/headstart/zone.env" if zone else ""
    ec2.run_instances(
        ClientToken=hashlib.sha256(words.encode()).hexdigest(),
        LaunchTemplate={"LaunchTemplateName": f"{template_name}-{zone}" if zone else template_name},
        MinCount=len(instance_ids),
        MaxCount=len(instance_ids),
        UserData=USER_DATA.format(instance_ids=words, zone_command=zone_command),
        TagSpecifications=[{"ResourceType": "instance", "Tags": tags}],
        **placement,
    )


def wait_until_listed(ec2: Any, instance_ids: list[str]) -> None:
    deadline_s = time.monotonic() + LISTING_TIMEOUT_S
    while time.monotonic() < deadline_s and len(describe_machines(ec2, instance_ids)) < len(instance_ids):
        time.sleep(0.5)


def suspend_machines(ec2: Any, instance_ids: list[str]) -> None:
    kind = os.environ.get("HEADSTART_TIER_KIND")
    if kind not in ("hibernated", "stopped"):
        sys.exit(f"the tier's kind must be hibernated or stopped, found {kind}")
    machines = describe_machines(ec2, instance_ids)
    if machines:
        ec2.stop_instances(
            InstanceIds=[machine.ec2_id for machine in machines], Hibernate=kind == "hibernated"
        )
    require_machines(instance_ids, machines)


def resume_machines(ec2: Any, instance_ids: list[str]) -> None:
    machines = describe_machines(ec2, instance_ids)
    # One stopping machine would fail the whole request. The state "running" may be stale.
    startable_ids = [machine.ec2_id for machine in machines if machine.state != "stopping"]
    if startable_ids:
        ec2.start_instances(InstanceIds=startable_ids)
    require_machines(instance_ids, machines)
    if len(startable_ids) < len(machines):
        raise RetryLaterError(f"{len(machines) - len(startable_ids)} machines are still stopping")


def terminate_machines(ec2: Any, machines: list[Machine]) -> None:
    if machines:
        ec2.terminate_instances(InstanceIds=[machine.ec2_id for machine in machines])


def list_machines(ec2: Any) -> None:
    """Also terminates duplicates: a repeated launch may not yet see the machines of the first."""
    machines = sorted(describe_machines(ec2, ["*"]), key=lambda machine: machine.ec2_id)
    machines_by_id = {machine.instance_id: machine for machine in machines}
    terminate_machines(
        ec2, [machine for machine in machines if machines_by_id[machine.instance_id] != machine]
    )
    for instance_id in machines_by_id:
        print(instance_id)


def require_machines(instance_ids: list[str], machines: list[Machine]) -> None:
    missing_ids = set(instance_ids) - {machine.instance_id for machine in machines}
    if missing_ids:
        sys.exit(f"no machine has the instance ids {' '.join(sorted(missing_ids))}")


def parse_instance_id(text: str) -> str:
    if not re.fullmatch(r"[a-z][a-z0-9-]*", text):
        raise argparse.ArgumentTypeError(f"expected letters, digits and '-', found {text!r}")
    return text


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--region", required=True)
    parser.add_argument("--launch-template", default="headstart-worker", help="with node.zone, its name ends in -ZONE")
    parser.add_argument("--endpoint-url", help="a VPC endpoint or a mock")
    parser.add_argument("verb", choices=["launch", "suspend", "resume", "terminate", "list"])
    parser.add_argument("instance_ids", nargs="*", type=parse_instance_id)
    arguments = parser.parse_args()
    # The agent repeats failed calls, so two attempts stay within provisioner.timeout.
    config = Config(
        connect_timeout=3, read_timeout=10, retries={"mode": "standard", "total_max_attempts": 2}
    )
    try:
        ec2 = boto3.client(
            "ec2", region_name=arguments.region, endpoint_url=arguments.endpoint_url, config=config
        )
        if arguments.verb == "launch":
            launch_machines(ec2, arguments.instance_ids, arguments.launch_template)
        elif arguments.verb == "suspend":
            suspend_machines(ec2, arguments.instance_ids)
        elif arguments.verb == "resume":
            resume_machines(ec2, arguments.instance_ids)
        elif arguments.verb == "terminate":
            terminate_machines(ec2, describe_machines(ec2, arguments.instance_ids))
        else:
            list_machines(ec2)
    except (RetryLaterError, ClientError, BotoCoreError) as error:
        print(error, file=sys.stderr)
        is_temporary = isinstance(error, RetryLaterError) or (
            isinstance(error, ClientError) and error.response["Error"]["Code"] in RETRY_LATER_CODES
        )
        return EXIT_RETRY_LATER if is_temporary else 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
