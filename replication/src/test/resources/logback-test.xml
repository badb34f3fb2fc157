<configuration>
  <appender name="STDOUT" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <pattern>%d{HH:mm:ss.SSS} %-5level %logger{0}: %msg%n%ex</pattern>
    </encoder>
  </appender>
  <logger name="org.apache.ratis" level="${HEADSTART_RAFT_LOG_LEVEL:-ERROR}"/>
  <root level="INFO">
    <appender-ref ref="STDOUT"/>
  </root>
</configuration>
