<configuration>
  <appender name="STDERR" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <charset>UTF-8</charset>
      <!-- Control characters are replaced, so that a client's text cannot forge a log line. -->
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSSXXX} %-5level %logger{0}: %replace(%msg){'\p{Cc}', ' '}%n%ex</pattern>
    </encoder>
  </appender>
  <logger name="org.apache.ratis" level="${HEADSTART_RAFT_LOG_LEVEL:-ERROR}"/>
  <root level="${HEADSTART_LOG_LEVEL:-INFO}">
    <appender-ref ref="STDERR"/>
  </root>
</configuration>
