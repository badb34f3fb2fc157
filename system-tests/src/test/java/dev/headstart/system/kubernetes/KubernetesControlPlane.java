package dev.headstart.system.kubernetes;

import static dev.headstart.system.TestCluster.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import dev.headstart.cli.credentials.CredentialsGenerator;
import dev.headstart.cli.local.LoopbackPorts;
import dev.headstart.core.Json;
import dev.headstart.core.security.Credentials;
import dev.headstart.system.ExternalPrograms;
import dev.headstart.system.TestCluster;
import dev.headstart.worker.provision.KubernetesApi;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * A real etcd, API server, controller manager and scheduler on loopback, with RBAC. Every client
 * gets this server's address explicitly.
 */
final class KubernetesControlPlane {
  final URI url;
  final Path authorityFile;
  private final ExternalPrograms programs;
  private final KubernetesApi api;

  KubernetesControlPlane(ExternalPrograms programs, Path directory) throws Exception {
    this.programs = programs;
    int port = LoopbackPorts.findFirstPort(3);
    url = URI.create("https://127.0.0.1:" + port);
    CredentialsGenerator generator = new CredentialsGenerator(directory.resolve("server"));
    generator.generateCredentials(List.of("127.0.0.1"));
    Credentials server = generator.getCredentials("broker");
    authorityFile = Files.copy(server.getAuthorityCertificate(), directory.resolve("ca.crt"));
    String token = UUID.randomUUID().toString();
    Files.writeString(directory.resolve("token"), token);
    Files.writeString(directory.resolve("tokens.csv"), token + ",admin,1,system:masters\n");
    Files.writeString(
        directory.resolve("kubeconfig"),
        """
        apiVersion: v1
        kind: Config
        clusters: [{name: test, cluster: {server: "%s", certificate-authority: ca.crt}}]
        users: [{name: admin, user: {token: "%s"}}]
        contexts: [{name: test, context: {cluster: test, user: admin}}]
        current-context: test
        """
            .formatted(url, token));
    api = new KubernetesApi(url, directory, TestCluster.TIMEOUT);

    String etcdUrl = "http://127.0.0.1:" + (port + 1);
    String peerUrl = "http://127.0.0.1:" + (port + 2);
    startServer(
        "etcd",
        "--data-dir=etcd",
        "--listen-client-urls=" + etcdUrl,
        "--advertise-client-urls=" + etcdUrl,
        "--listen-peer-urls=" + peerUrl,
        "--initial-advertise-peer-urls=" + peerUrl,
        "--initial-cluster=default=" + peerUrl);
    startServer(
        "kube-apiserver",
        "--etcd-servers=" + etcdUrl,
        "--bind-address=127.0.0.1",
        "--advertise-address=127.0.0.1",
        "--secure-port=" + port,
        "--endpoint-reconciler-type=none",
        "--service-cluster-ip-range=10.96.0.0/24",
        "--tls-cert-file=" + server.getBrokerCertificate(),
        "--tls-private-key-file=" + server.getBrokerKey(),
        "--service-account-key-file=" + server.getBrokerCertificate(),
        "--service-account-signing-key-file=" + server.getBrokerKey(),
        "--service-account-issuer=" + url,
        "--token-auth-file=tokens.csv",
        "--authorization-mode=RBAC",
        "--feature-gates=PodTopologyLabelsAdmission=true",
        "--disable-admission-plugins=TaintNodesByCondition");
    waitUntil(
        "the API server is ready",
        () -> runClient("kubectl", "get", "--raw=/readyz").exitCode() == 0);
    startServer(
        "kube-controller-manager",
        "--kubeconfig=kubeconfig",
        "--secure-port=0",
        "--leader-elect=false",
        "--controllers=statefulset,serviceaccount,persistentvolume-binder,disruption");
    // The scheduler can miss the binding of a pod's claim, and by default retries after 5 minutes.
    startServer(
        "kube-scheduler",
        "--kubeconfig=kubeconfig",
        "--secure-port=0",
        "--leader-elect=false",
        "--pod-max-in-unschedulable-pods-duration=1s");
  }

  /** Runs kubectl or helm as the administrator. */
  ExternalPrograms.Result runClient(String program, String... arguments) throws IOException {
    return programs.runCommand(
        Map.of(),
        Stream.concat(Stream.of(program, "--kubeconfig=kubeconfig"), Stream.of(arguments))
            .toList());
  }

  String runKubectl(String... arguments) throws IOException {
    return runClient("kubectl", arguments).requireOutput();
  }

  JsonNode getObject(String target) throws IOException {
    return api.sendRequest("GET", target, null, 404).join();
  }

  /** Returns the response, which is a Status for 404, 409 and 422. */
  JsonNode sendObject(String method, String target, String json) throws IOException {
    return api.sendRequest(method, target, Json.MAPPER.readTree(json), 404, 409, 422).join();
  }

  private void startServer(String... command) throws IOException {
    programs.startProcess(command[0], Map.of(), List.of(command));
  }
}
