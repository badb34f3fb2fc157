package dev.headstart.broker.control;

import dev.headstart.autoscaler.admission.AdmissionReport;
import dev.headstart.broker.BrokerContext;
import dev.headstart.broker.control.controller.LoadReport;
import dev.headstart.broker.dispatch.FunctionReport;
import dev.headstart.broker.rpc.PeerRpc;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.Replication;
import java.util.List;
import java.util.function.Consumer;

/**
 * Sends this broker's reports to the other brokers, and receives and relays theirs. Thread-safe.
 */
final class ReportExchange {
  private final BrokerContext context;
  private final Replication replication;
  private final ReportRelay relay = new ReportRelay();

  ReportExchange(BrokerContext context, Replication replication) {
    this.context = context;
    this.replication = replication;
  }

  /**
   * @param admissionListener gets each broker's admission report, directly or through a relay
   * @param reportListener gets only the reports that arrive directly
   */
  void registerReceivers(
      Consumer<AdmissionReport> admissionListener, Consumer<LoadReport> reportListener) {
    PeerRpc rpc = context.rpc();
    rpc.registerReceiver(
        ControlMethods.REPORT_LOAD,
        report -> {
          admissionListener.accept(report.admission());
          for (int brokerId :
              relay.recordDirectReport(report.brokerId(), IntervalTimer.getNowMs())) {
            rpc.send(
                brokerId,
                ControlMethods.FORWARD_REPORT,
                new ReportRelay.ForwardedReport(
                    report.brokerId(), context.address().id(), report.admission()));
          }
          reportListener.accept(report);
        });
    rpc.registerReceiver(
        ControlMethods.REQUEST_RELAY,
        request -> relay.acceptRequest(request, IntervalTimer.getNowMs()));
    rpc.registerReceiver(
        ControlMethods.FORWARD_REPORT,
        forwarded -> {
          if (relay.acceptForwardedReport(
              forwarded.sourceId(), forwarded.senderId(), IntervalTimer.getNowMs())) {
            admissionListener.accept(forwarded.report());
          }
        });
  }

  /** Only the replicas of the control group get the digest and the dispatcher's figures. */
  void sendLoadReport(LoadReport report, boolean includesDispatch) {
    LoadReport admissionOnly =
        new LoadReport(
            report.brokerId(),
            report.pid(),
            report.admission(),
            report.producersDelayed(),
            null,
            null);
    LoadReport controlReport =
        includesDispatch
            ? report
            : new LoadReport(
                report.brokerId(),
                report.pid(),
                report.admission(),
                report.producersDelayed(),
                report.digest(),
                null);
    List<Integer> replicaIds = replication.getReplicaIds(GroupId.CONTROL);
    for (BrokerAddress broker : replication.getBrokers()) {
      context
          .rpc()
          .send(
              broker.id(),
              ControlMethods.REPORT_LOAD,
              replicaIds.contains(broker.id()) ? controlReport : admissionOnly);
    }
  }

  void sendFunctionReport(FunctionReport report) {
    replication
        .getReplicaIds(GroupId.CONTROL)
        .forEach(id -> context.rpc().send(id, ControlMethods.REPORT_FUNCTIONS, report));
  }

  void requestMissingReports(long nowMs) {
    int selfId = context.address().id();
    List<Integer> missingIds =
        relay.listMissingIds(
            replication.getBrokers().stream()
                .map(BrokerAddress::id)
                .filter(id -> id != selfId)
                .toList(),
            nowMs);
    if (!missingIds.isEmpty()) {
      context
          .rpc()
          .broadcast(ControlMethods.REQUEST_RELAY, new ReportRelay.Request(selfId, missingIds));
    }
  }
}
