package dev.headstart.system.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.headstart.core.config.FunctionsConfig;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.SimulatedProviderConfig;
import dev.headstart.core.io.JdkExecutables;
import dev.headstart.core.task.FunctionRequest;
import dev.headstart.core.task.LoopGuard;
import dev.headstart.worker.function.FunctionMain;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A provider of functions on loopback: a proxy in front of real function processes. Like Cloud Run
 * with a concurrency of 1, it sends each call to the idle instance that was used last, or starts
 * one. It adds the start time and the overhead of the {@code functions} section, and the faults of
 * {@code simulation.functions}. Thread-safe.
 */
public final class LocalProvider implements AutoCloseable {
  public static final String SECRET = "a-secret-for-loopback-tests";

  private static final long REVIEW_INTERVAL_MS = 100;

  private static final class Instance {
    final Process process;
    final URI url;
    final long endNs;
    long lastCallNs;

    Instance(Process process, URI url, long endNs) {
      this.process = process;
      this.url = url;
      this.endNs = endNs;
    }
  }

  private final FunctionsConfig functions;
  private final String scorer;
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final HttpServer server;
  private final Deque<Instance> idleInstances = new ArrayDeque<>();
  private final Set<Process> processes = ConcurrentHashMap.newKeySet();
  private final SplittableRandom random = new SplittableRandom(1);
  private final AtomicLong billedNs = new AtomicLong();
  private final AtomicLong startCount = new AtomicLong();
  private final AtomicLong taskCount = new AtomicLong();
  private final AtomicLong textCount = new AtomicLong();
  private final AtomicLong taskNs = new AtomicLong();
  private volatile SimulatedProviderConfig faults = SimulatedProviderConfig.DEFAULTS;
  private int instanceCount;
  private boolean closed;

  public LocalProvider(HeadstartConfig config) throws IOException {
    functions = config.functions();
    scorer = config.worker().scorer();
    System.setProperty("sun.net.httpserver.nodelay", "true");
    System.setProperty("sun.net.httpserver.maxIdleConnections", "10000");
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 4096);
    server.createContext("/", this::handleExchange);
    server.setExecutor(executor);
    server.start();
    LoopGuard.scheduleRepeating(timer, REVIEW_INTERVAL_MS, this::stopExpiredInstances);
  }

  /** Returns {@code config} with this provider's URL, and a secret file in {@code directory}. */
  public HeadstartConfig configureTarget(HeadstartConfig config, Path directory)
      throws IOException {
    Path secretFile = Files.writeString(directory.resolve("function-secret"), SECRET + "\n");
    return config
        .with("functions.target", "http://127.0.0.1:" + server.getAddress().getPort())
        .with("functions.secret_file", secretFile.toAbsolutePath().toString());
  }

  /** Applies the start time, the limit, the refusal and the lifetime of {@code next} from now. */
  public void setFaults(SimulatedProviderConfig next) {
    faults = next;
  }

  /** Schedules the faults and the reclaim of {@code planned}, as if the trace began now. */
  public void scheduleFaults(SimulatedProviderConfig planned) {
    scheduleTask(planned.faultTime(), () -> setFaults(planned));
    planned.reclaimTime().ifPresent(time -> scheduleTask(time, this::reclaimInstances));
  }

  /** Kills every instance, also in the middle of a call. */
  public synchronized void reclaimInstances() {
    List.copyOf(idleInstances).forEach(this::stopInstance);
    processes.forEach(Process::destroyForcibly);
  }

  public long getStartCount() {
    return startCount.get();
  }

  /**
   * Describes the starts, the core-seconds billed per request, and the tasks before their overhead.
   */
  public String describeCalls() {
    return String.format(
        Locale.ROOT,
        "starts=%d billed=%.0f tasks=%d texts=%d task_seconds=%.0f",
        startCount.get(),
        functions.price() * billedNs.get() / 1e9,
        taskCount.get(),
        textCount.get(),
        taskNs.get() / 1e9);
  }

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
    }
    server.stop(0);
    timer.shutdownNow();
    executor.shutdownNow();
    processes.forEach(Process::destroyForcibly);
  }

  private void scheduleTask(Duration delay, Runnable task) {
    var unused = timer.schedule(task, delay.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] payload = exchange.getRequestBody().readAllBytes();
      Instance instance;
      boolean throttled;
      synchronized (this) {
        instance = idleInstances.pollFirst();
        throttled = instance == null && (faults.refusesStarts() || instanceCount >= getLimit());
        instanceCount += instance == null && !throttled ? 1 : 0;
      }
      if (throttled) {
        sendResponse(exchange, 429, "no instance is available".getBytes(UTF_8));
      } else {
        runCall(exchange, instance, payload);
      }
    }
  }

  /** Starts an instance if {@code idleInstance} is null. */
  private void runCall(HttpExchange exchange, @Nullable Instance idleInstance, byte[] payload)
      throws IOException {
    long startNs = System.nanoTime();
    Instance instance = idleInstance;
    int status;
    byte[] body;
    try {
      instance = instance != null ? instance : startInstance();
      long forwardNs = idleInstance != null ? startNs : System.nanoTime();
      HttpURLConnection call =
          (HttpURLConnection) instance.url.toURL().openConnection(Proxy.NO_PROXY);
      String secret = exchange.getRequestHeaders().getFirst(FunctionRequest.SECRET_HEADER);
      call.setRequestProperty(
          FunctionRequest.SECRET_HEADER, Objects.requireNonNullElse(secret, ""));
      call.setDoOutput(true);
      call.getOutputStream().write(payload);
      status = call.getResponseCode();
      try (InputStream input = status == 200 ? call.getInputStream() : call.getErrorStream()) {
        body = input == null ? new byte[0] : input.readAllBytes();
      }
      int count = FunctionRequest.decode(payload).texts().getCount();
      if (count > 0 && status == 200) {
        String timing = call.getHeaderField("Server-Timing");
        double scoringNs = 1e6 * Double.parseDouble(timing.substring(timing.indexOf('=') + 1));
        taskCount.incrementAndGet();
        textCount.addAndGet(count);
        taskNs.addAndGet((long) scoringNs);
        // The time in this proxy is a part of the overhead.
        LockSupport.parkNanos(
            forwardNs + (long) ((1 + functions.overhead()) * scoringNs) - System.nanoTime());
      }
      releaseInstance(instance);
    } catch (IOException | InterruptedException e) {
      stopInstance(instance);
      status = 503;
      body = ("the instance failed: " + e).getBytes(UTF_8);
    }
    billedNs.addAndGet(System.nanoTime() - startNs);
    sendResponse(exchange, status, body);
  }

  private Instance startInstance() throws IOException, InterruptedException {
    long readyNs = System.nanoTime() + faults.start().orElse(functions.start()).toNanos();
    ProcessBuilder builder =
        new ProcessBuilder(
                JdkExecutables.resolvePath("java"),
                "-XX:+UseSerialGC",
                "-XX:ActiveProcessorCount=1",
                "-XX:TieredStopAtLevel=" + (scorer.equals("paced") ? 1 : 4),
                "-XX:-UsePerfData",
                "-Xms16m",
                "-Xmx512m",
                FunctionMain.class.getName())
            .redirectError(ProcessBuilder.Redirect.DISCARD);
    builder.environment().clear();
    builder
        .environment()
        .putAll(
            Map.of(
                "CLASSPATH",
                System.getProperty("java.class.path"),
                "PORT",
                "0",
                "HEADSTART_FUNCTION_HOST",
                "127.0.0.1",
                "HEADSTART_FUNCTION_SECRET",
                SECRET,
                "HEADSTART_SCORER",
                scorer));
    Process process;
    long lifetimeNs;
    synchronized (this) {
      if (closed) {
        throw new IOException("the provider is closed");
      }
      process = builder.start();
      processes.add(process);
      double meanNs = (double) faults.lifetime().orElse(Duration.ofDays(365)).toNanos();
      lifetimeNs = (long) (meanNs * random.nextExponential());
    }
    startCount.incrementAndGet();
    var unused = process.onExit().thenRun(() -> processes.remove(process));
    String line = process.inputReader(UTF_8).readLine();
    if (line == null) {
      throw new IOException("the function's process has exited");
    }
    TimeUnit.NANOSECONDS.sleep(readyNs - System.nanoTime());
    URI url = URI.create("http://127.0.0.1:" + line.substring(line.lastIndexOf(' ') + 1));
    return new Instance(process, url, System.nanoTime() + lifetimeNs);
  }

  private synchronized void releaseInstance(Instance instance) {
    if (instanceCount > getLimit() || System.nanoTime() - instance.endNs > 0) {
      stopInstance(instance);
    } else {
      instance.lastCallNs = System.nanoTime();
      idleInstances.addFirst(instance);
    }
  }

  /** {@code instance} is null if its start has failed. */
  private synchronized void stopInstance(@Nullable Instance instance) {
    instanceCount--;
    if (instance != null) {
      idleInstances.remove(instance);
      instance.process.destroyForcibly();
    }
  }

  private synchronized void stopExpiredInstances() {
    long nowNs = System.nanoTime();
    for (Instance instance : List.copyOf(idleInstances)) {
      if (nowNs - instance.lastCallNs > functions.idleTimeout().toNanos()
          || nowNs - instance.endNs > 0
          || instanceCount > getLimit()) {
        stopInstance(instance);
      }
    }
  }

  private int getLimit() {
    return faults.maxInstances().orElse(functions.maxInstances());
  }

  private static void sendResponse(HttpExchange exchange, int status, byte[] body)
      throws IOException {
    exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
    exchange.getResponseBody().write(body);
  }
}
