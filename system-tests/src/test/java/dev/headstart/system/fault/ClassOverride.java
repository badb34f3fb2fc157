package dev.headstart.system.fault;

import static net.bytebuddy.matcher.ElementMatchers.named;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.shard.Registration;
import dev.headstart.core.config.TenantSettings;
import dev.headstart.core.control.AgentCommand;
import dev.headstart.core.control.AgentReport;
import dev.headstart.core.version.VersionRange;
import dev.headstart.worker.agent.AgentCore;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import net.bytebuddy.ByteBuddy;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.dynamic.DynamicType;

/**
 * A change to one production method, in a class file that precedes the original on the class path.
 */
@SuppressWarnings("UnusedVariable") // Byte Buddy returns the value assigned to @Advice.Return.
public enum ClassOverride {
  /** A planted bug: ingress answers 200 without waiting for the replicas. */
  ACK_BEFORE_REPLICATION("dev.headstart.broker.ingress.BatchWriter", "saveBatch", EarlyAck.class),
  /** A planted bug: a shard treats a retry as a new batch. */
  NO_DEDUPLICATION("dev.headstart.broker.shard.state.ProducerTable", "register", RetryAsNew.class),
  /** Sends every retry through the log, as a leader does with one that arrives late. */
  LOGGED_RETRIES(
      "dev.headstart.broker.shard.state.ProducerTable", "findRetryResult", EmptyResult.class),
  /** A planted bug: a request with an Idempotency-Key counts as one without. */
  IGNORED_KEY("dev.headstart.broker.ingress.PlainRoute", "findKeyId", EmptyResult.class),
  /** A planted bug: usage counts every match for the tenant default. */
  WRONG_TENANT(TenantSettings.class.getName(), "listOwnerships", EmptyList.class),
  /** A planted bug: an agent accepts every command. */
  NO_FENCING(AgentCore.class.getName(), "advanceFence", NoRejection.class),
  /**
   * The release before the newest cluster version, whose decoders refuse that version's formats.
   */
  PREVIOUS_RELEASE(VersionRange.class.getName(), "getSupported", WithoutNewestVersion.class),
  /** A release that has dropped all of this one's cluster versions. */
  DISTANT_RELEASE(VersionRange.class.getName(), "getSupported", OnlyLaterVersions.class),
  /** A network fault: after an epoch's first command, the previous command arrives again. */
  DELAYED_COMMAND(AgentCore.class.getName(), "onCommand", CommandRedelivery.class);

  private final String className;
  private final String methodName;
  private final Class<?> adviceClass;

  ClassOverride(String className, String methodName, Class<?> adviceClass) {
    this.className = className;
    this.methodName = methodName;
    this.adviceClass = adviceClass;
  }

  static void writeClasses(List<ClassOverride> overrides, Path outputDirectory) throws Exception {
    for (var group :
        overrides.stream()
            .collect(Collectors.groupingBy(override -> override.className))
            .entrySet()) {
      Class<?> original = Class.forName(group.getKey());
      DynamicType.Builder<?> builder = new ByteBuddy().redefine(original);
      for (ClassOverride override : group.getValue()) {
        assertThat(original).hasDeclaredMethods(override.methodName);
        builder = builder.visit(Advice.to(override.adviceClass).on(named(override.methodName)));
      }
      builder.make().saveIn(outputDirectory.toFile());
    }
  }

  static final class EarlyAck {
    @Advice.OnMethodExit
    static void replaceResult(@Advice.Return(readOnly = false) CompletableFuture<Void> result) {
      try {
        result.getNow(null);
      } catch (CompletionException e) {
        // A broker that reaches no peer fails the save at once. That is no refusal, so it gets 200
        // too.
        if (e.getCause() instanceof ApiException) {
          return;
        }
      }
      result = CompletableFuture.completedFuture(null);
    }
  }

  static final class RetryAsNew {
    @Advice.OnMethodExit
    static void replaceResult(@Advice.Return(readOnly = false) Registration result) {
      if (result.outcome() == Registration.Outcome.RETRY) {
        result =
            new Registration(
                Registration.Outcome.NEW, result.latestSequence(), 0, result.receipt());
      }
    }
  }

  static final class EmptyResult {
    @Advice.OnMethodExit
    static void replaceResult(@Advice.Return(readOnly = false) Optional<?> result) {
      result = Optional.empty();
    }
  }

  static final class EmptyList {
    @Advice.OnMethodExit
    static void replaceResult(@Advice.Return(readOnly = false) List<?> result) {
      result = List.of();
    }
  }

  static final class WithoutNewestVersion {
    @Advice.OnMethodExit
    static void replaceResult(@Advice.Return(readOnly = false) VersionRange result) {
      result = new VersionRange(result.min(), result.max() - 1);
    }
  }

  static final class OnlyLaterVersions {
    @Advice.OnMethodExit
    static void replaceResult(@Advice.Return(readOnly = false) VersionRange result) {
      result = new VersionRange(result.max() + 1, result.max() + 2);
    }
  }

  static final class NoRejection {
    @Advice.OnMethodExit
    static void replaceResult(@Advice.Return(readOnly = false) String rejection) {
      if (rejection != null && rejection.startsWith("stale_")) {
        rejection = null;
      }
    }
  }

  /** Public, because the advice is inlined into another package. */
  public static final class CommandRedelivery {
    public static AgentCommand lastCommand;

    @Advice.OnMethodExit
    static void redeliverCommand(
        @Advice.This AgentCore agent,
        @Advice.Argument(0) AgentCommand command,
        @Advice.Argument(1) Consumer<AgentReport> sender,
        @Advice.Argument(2) long nowMs) {
      AgentCommand previous = lastCommand;
      if (previous != null && previous.epoch() < command.epoch()) {
        agent.onCommand(previous, sender, nowMs);
      }
      lastCommand = command;
    }
  }
}
