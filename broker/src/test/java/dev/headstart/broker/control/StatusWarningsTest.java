package dev.headstart.broker.control;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import dev.headstart.core.config.HeadstartConfig;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class StatusWarningsTest {
  @Test
  void logsEachBrokersWarningAndAVaryingShortfallOnce() {
    StatusWarnings warnings = new StatusWarnings(HeadstartConfig.DEFAULTS, new AgentConnections());
    Logger logger = (Logger) LoggerFactory.getLogger(StatusWarnings.class);
    ListAppender<ILoggingEvent> appender = new ListAppender<>();
    appender.start();
    logger.setLevel(Level.WARN);
    logger.addAppender(appender);
    for (int second = 1; second <= 40; second++) {
      List<String> current = new ArrayList<>();
      current.add("The cluster cannot reach its ceiling of " + second);
      current.add("Broker 1 is unreachable.");
      if (second > 20) {
        current.add("Broker 2 is unreachable.");
      }
      warnings.logLastingWarnings(current);
    }
    logger.detachAppender(appender);

    assertThat(appender.list)
        .map(ILoggingEvent::getFormattedMessage)
        .containsExactly(
            "The cluster cannot reach its ceiling of 10",
            "Broker 1 is unreachable.",
            "Broker 2 is unreachable.");
  }
}
