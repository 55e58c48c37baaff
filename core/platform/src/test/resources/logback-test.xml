<configuration>
  <appender name="out" class="ch.qos.logback.core.ConsoleAppender">
    <encoder><pattern>%d{HH:mm:ss.SSS} %-5level %logger{0}: %msg%n</pattern></encoder>
  </appender>
  <logger name="takt" level="INFO"/>
  <root level="ERROR"><appender-ref ref="out"/></root>
</configuration>
