package dev.headstart.system.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * EC2's Query API on loopback, for five actions, with its limits: token buckets for requests and
 * for machines, 50 tags, 200 filter values, 16 KiB of user data, no hibernation of a new machine,
 * no start of a stopping one, and a delay until DescribeInstances shows a new machine.
 */
final class MockEc2 implements AutoCloseable {
  /** What runs on the machines. */
  interface Guest {
    /** {@code event} is launch, hibernate, stop, start or terminate. */
    void handleEvent(Machine machine, String event) throws Exception;
  }

  static final class Machine {
    final long launchNs = System.nanoTime();
    String id;
    int launchIndex;
    String userData;
    Map<String, String> tags;
    private String state = "running";
    private long stopNs;
  }

  private static final class ApiError extends Exception {
    private static final long serialVersionUID = 1L;

    ApiError(String code) {
      super(code);
    }
  }

  private static final class TokenBucket {
    private final double capacity;
    private final double refillRate;
    private double tokenCount;
    private long refillNs = System.nanoTime();

    TokenBucket(double capacity, double refillRate) {
      this.capacity = capacity;
      this.refillRate = refillRate;
      tokenCount = capacity;
    }

    void takeTokens(int count) throws ApiError {
      long nowNs = System.nanoTime();
      tokenCount = Math.min(capacity, tokenCount + refillRate * (nowNs - refillNs) / 1e9);
      refillNs = nowNs;
      require(tokenCount >= count, "RequestLimitExceeded");
      tokenCount -= count;
    }
  }

  private static final Duration VISIBILITY_DELAY = Duration.ofSeconds(1);
  private static final Duration MIN_HIBERNATION_AGE = Duration.ofSeconds(5);
  private static final Duration STOP_DURATION = Duration.ofSeconds(3);

  private final Map<String, TokenBucket> requestBuckets =
      Map.of(
          "DescribeInstances", new TokenBucket(100, 20),
          "RunInstances", new TokenBucket(5, 2),
          "StartInstances", new TokenBucket(5, 2),
          "StopInstances", new TokenBucket(50, 5),
          "TerminateInstances", new TokenBucket(100, 5));
  private final Map<String, TokenBucket> machineBuckets =
      Map.of(
          "RunInstances", new TokenBucket(1000, 2),
          "StartInstances", new TokenBucket(1000, 2),
          "StopInstances", new TokenBucket(1000, 20),
          "TerminateInstances", new TokenBucket(1000, 20));
  private final Map<String, Machine> machines = new LinkedHashMap<>();
  private final Set<String> clientTokens = new TreeSet<>();
  private final Set<String> errorCodes = new TreeSet<>();
  private final HttpServer server;
  private final Guest guest;
  private volatile Map<String, String> lastLaunchParameters = Map.of();
  private int launchResponsesToDrop;
  private boolean machinesHidden;

  MockEc2(Guest guest) throws IOException {
    this.guest = guest;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::handleExchange);
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  synchronized void dropLaunchResponses(int count) {
    launchResponsesToDrop = count;
  }

  /** Makes DescribeInstances omit every machine, as eventual consistency can. */
  synchronized void setMachinesHidden(boolean hidden) {
    machinesHidden = hidden;
  }

  synchronized long countMachines(String state) {
    return machines.values().stream().filter(machine -> getState(machine).equals(state)).count();
  }

  synchronized Set<String> getErrorCodes() {
    return Set.copyOf(errorCodes);
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private synchronized void handleExchange(HttpExchange exchange) throws IOException {
    Map<String, String> form = new HashMap<>();
    for (String pair : new String(exchange.getRequestBody().readAllBytes(), UTF_8).split("&", -1)) {
      String[] parts = pair.split("=", 2);
      form.put(parts[0], URLDecoder.decode(parts[1], UTF_8));
    }
    String action = form.get("Action");
    int status = 200;
    String body;
    try {
      requestBuckets.get(action).takeTokens(1);
      body = "<%sResponse>%s</%1$sResponse>".formatted(action, runAction(action, form));
    } catch (ApiError e) {
      errorCodes.add(e.getMessage());
      status = e.getMessage().equals("RequestLimitExceeded") ? 503 : 400;
      body =
          "<Response><Errors><Error><Code>%s</Code><Message/></Error></Errors></Response>"
              .formatted(e.getMessage());
    } catch (Exception e) {
      errorCodes.add(e.toString());
      throw new IOException(e);
    }
    if (!action.equals("RunInstances") || launchResponsesToDrop-- <= 0) {
      exchange.sendResponseHeaders(status, body.length());
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
    exchange.close();
  }

  Map<String, String> getLastLaunchParameters() {
    return lastLaunchParameters;
  }

  private String runAction(String action, Map<String, String> form) throws Exception {
    if (action.equals("DescribeInstances")) {
      return describeMachines(form);
    }
    if (action.equals("RunInstances")) {
      lastLaunchParameters = form;
      launchMachines(form);
      return "";
    }
    List<Machine> targets = readList(form, "InstanceId.%d").stream().map(machines::get).toList();
    boolean hibernate = "true".equals(form.get("Hibernate"));
    for (Machine machine : targets) {
      require(
          !hibernate || hasElapsed(machine.launchNs, MIN_HIBERNATION_AGE), "UnsupportedOperation");
      require(
          !action.equals("StartInstances") || !getState(machine).equals("stopping"),
          "IncorrectInstanceState");
    }
    machineBuckets.get(action).takeTokens(targets.size());
    for (Machine machine : targets) {
      if (action.equals("TerminateInstances")) {
        machine.state = "terminated";
        guest.handleEvent(machine, "terminate");
      } else if (action.equals("StopInstances") && machine.state.equals("running")) {
        machine.state = "stopped";
        machine.stopNs = System.nanoTime();
        guest.handleEvent(machine, hibernate ? "hibernate" : "stop");
      } else if (action.equals("StartInstances") && machine.state.equals("stopped")) {
        machine.state = "running";
        guest.handleEvent(machine, "start");
      }
    }
    return "";
  }

  private void launchMachines(Map<String, String> form) throws Exception {
    if (clientTokens.contains(form.get("ClientToken"))) {
      return;
    }
    List<String> keys = readList(form, "TagSpecification.1.Tag.%d.Key");
    List<String> values = readList(form, "TagSpecification.1.Tag.%d.Value");
    Map<String, String> tags = new HashMap<>(Map.of("Name", "headstart-worker"));
    keys.forEach(key -> tags.put(key, values.get(keys.indexOf(key))));
    byte[] userData = Base64.getDecoder().decode(form.get("UserData"));
    require(tags.size() <= 50, "TagLimitExceeded");
    require(userData.length <= 16 << 10, "InvalidParameterValue");
    int count = Integer.parseInt(form.get("MaxCount"));
    machineBuckets.get("RunInstances").takeTokens(count);
    clientTokens.add(form.get("ClientToken"));
    for (int index = 0; index < count; index++) {
      Machine machine = new Machine();
      machine.id = "i-%017x".formatted(machines.size());
      machine.launchIndex = index;
      machine.userData = new String(userData, UTF_8);
      machine.tags = tags;
      machines.put(machine.id, machine);
      guest.handleEvent(machine, "launch");
    }
  }

  private String describeMachines(Map<String, String> form) throws ApiError {
    require(
        readList(form, "Filter.%d.Name").equals(List.of("tag-key", "instance-state-name")),
        "InvalidParameterValue");
    List<String> keys = readList(form, "Filter.1.Value.%d");
    List<String> states = readList(form, "Filter.2.Value.%d");
    require(keys.size() + states.size() <= 200, "FilterLimitExceeded");
    StringBuilder items = new StringBuilder();
    for (Machine machine : machines.values()) {
      if (!machinesHidden
          && hasElapsed(machine.launchNs, VISIBILITY_DELAY)
          && states.contains(getState(machine))
          && (keys.contains("headstart/*") || keys.stream().anyMatch(machine.tags::containsKey))) {
        items.append(
            "<item><instanceId>%s</instanceId><amiLaunchIndex>%d</amiLaunchIndex><instanceState><name>%s</name></instanceState><tagSet>%s</tagSet></item>"
                .formatted(
                    machine.id,
                    machine.launchIndex,
                    getState(machine),
                    machine.tags.entrySet().stream()
                        .map(
                            tag ->
                                "<item><key>"
                                    + tag.getKey()
                                    + "</key><value>"
                                    + tag.getValue()
                                    + "</value></item>")
                        .collect(Collectors.joining())));
      }
    }
    return "<reservationSet><item><instancesSet>"
        + items
        + "</instancesSet></item></reservationSet>";
  }

  private static String getState(Machine machine) {
    return machine.state.equals("stopped") && !hasElapsed(machine.stopNs, STOP_DURATION)
        ? "stopping"
        : machine.state;
  }

  private static boolean hasElapsed(long startNs, Duration duration) {
    return System.nanoTime() - startNs >= duration.toNanos();
  }

  private static List<String> readList(Map<String, String> form, String keyFormat) {
    List<String> values = new ArrayList<>();
    while (form.containsKey(keyFormat.formatted(values.size() + 1))) {
      values.add(form.get(keyFormat.formatted(values.size() + 1)));
    }
    return values;
  }

  private static void require(boolean condition, String errorCode) throws ApiError {
    if (!condition) {
      throw new ApiError(errorCode);
    }
  }
}
