package dev.headstart.replication.ratis;

import static java.util.concurrent.TimeUnit.SECONDS;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;

/**
 * Runs test code on Ratis's threads: at each of its log statements, enabled or not, and before each
 * acquisition of a log's lock. A point is named {@code "<thread name>: <format or lock>"}. The log
 * filter is global, so tests that use this class must not run concurrently.
 */
final class InjectionPoints extends TurboFilter implements AutoCloseable {
  /** Stops the first thread that reaches a point. */
  record Breakpoint(CompletableFuture<Thread> hit, CompletableFuture<Void> resumed) {
    Thread awaitHit() {
      return hit.orTimeout(30, SECONDS).join();
    }

    void resumeThread() {
      resumed.complete(null);
    }
  }

  private final LoggerContext loggers = (LoggerContext) LoggerFactory.getILoggerFactory();
  private final List<Consumer<String>> listeners = new CopyOnWriteArrayList<>();
  private final List<Breakpoint> breakpoints = new ArrayList<>();

  InjectionPoints() {
    loggers.addTurboFilter(this);
  }

  static Field openField(Class<?> owner, String name) throws NoSuchFieldException {
    Field field = owner.getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  /** No thread may be using {@code log}. */
  void instrumentLock(RaftLog log) throws ReflectiveOperationException {
    openField(RaftLogBase.class, "lock")
        .set(
            log,
            new ReentrantReadWriteLock(true) {
              @Override
              public ReadLock readLock() {
                notifyListeners("read lock");
                return super.readLock();
              }

              @Override
              public WriteLock writeLock() {
                notifyListeners("write lock");
                return super.writeLock();
              }
            });
  }

  void addListener(Consumer<String> listener) {
    listeners.add(listener);
  }

  void runOnceAt(String pointPattern, Runnable action) {
    AtomicBoolean hasRun = new AtomicBoolean();
    addListener(
        point -> {
          if (point.matches(pointPattern) && !hasRun.getAndSet(true)) {
            action.run();
          }
        });
  }

  Breakpoint addBreakpoint(String pointPattern) {
    Breakpoint breakpoint = new Breakpoint(new CompletableFuture<>(), new CompletableFuture<>());
    breakpoints.add(breakpoint);
    runOnceAt(
        pointPattern,
        () -> {
          breakpoint.hit().complete(Thread.currentThread());
          breakpoint.resumed().join();
        });
    return breakpoint;
  }

  Breakpoint addBreakpointBeforeSync(int brokerId) {
    return addBreakpoint(brokerId + "@.*LogWorker.*: flush .*");
  }

  @Override
  public FilterReply decide(
      Marker marker,
      Logger logger,
      Level level,
      String format,
      Object[] arguments,
      Throwable cause) {
    notifyListeners(format);
    return FilterReply.NEUTRAL;
  }

  @Override
  public void close() {
    listeners.clear();
    loggers.getTurboFilterList().remove(this);
    breakpoints.forEach(Breakpoint::resumeThread);
  }

  private void notifyListeners(String location) {
    listeners.forEach(
        listener -> listener.accept(Thread.currentThread().getName() + ": " + location));
  }
}
