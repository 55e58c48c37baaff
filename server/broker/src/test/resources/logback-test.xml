<configuration>
  <appender name="out" class="ch.qos.logback.core.ConsoleAppender">
    <encoder><pattern>%d{HH:mm:ss.SSS} %level %logger{0} %msg%n</pattern></encoder>
  </appender>
  <logger name="takt" level="INFO"/>
  <logger name="org.apache.kafka.clients" level="ERROR"/>
  <root level="WARN"><appender-ref ref="out"/></root>
</configuration>
