package dev.headstart.broker.control;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import dev.headstart.core.control.Readiness;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class ReadinessLoggerTest {
  @Test
  void logsEachBrokersWarningAndAVaryingShortfallOnce() {
    ReadinessLogger readinessLogger = new ReadinessLogger();
    Logger logger = (Logger) LoggerFactory.getLogger(ReadinessLogger.class);
    ListAppender<ILoggingEvent> appender = new ListAppender<>();
    appender.start();
    logger.setLevel(Level.WARN);
    logger.addAppender(appender);
    for (int second = 1; second <= 40; second++) {
      List<Readiness.Reason> current = new ArrayList<>();
      current.add(
          new Readiness.Reason(
              Readiness.Code.CEILING_UNREACHABLE,
              "The cluster cannot reach its ceiling of " + second));
      current.add(
          new Readiness.Reason(Readiness.Code.BROKER_UNREACHABLE, "Broker 1 is unreachable."));
      if (second > 20) {
        current.add(
            new Readiness.Reason(Readiness.Code.BROKER_UNREACHABLE, "Broker 2 is unreachable."));
      }
      readinessLogger.logPersistentReasons(Readiness.fromReasons(current));
    }
    logger.detachAppender(appender);

    assertThat(appender.list)
        .map(ILoggingEvent::getFormattedMessage)
        .containsExactly(
            "The cluster cannot reach its ceiling of 10",
            "Broker 1 is unreachable.",
            "Broker 1 is unreachable. Broker 2 is unreachable.");
  }
}
