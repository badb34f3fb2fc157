package dev.headstart.worker.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.net.Connection;
import dev.headstart.core.task.RelayMessage;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RemoteWorkerTest {
  @ParameterizedTest
  @CsvSource({"50, 0", "-300000, 0", "600000, 1"})
  void closesItsConnectionsOnlyAfterAPause(long clockStepMs, int expectedCloseCount)
      throws InterruptedException {
    List<String> calls = new ArrayList<>();
    Connection connection =
        (Connection)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Connection.class},
                (proxy, method, arguments) -> calls.add(method.getName()));
    AtomicLong wallClockMs = new AtomicLong();
    RemoteWorker worker =
        new RemoteWorker(
            new InstanceId("a", "w1"),
            () -> List.of(connection),
            () -> wallClockMs.addAndGet(clockStepMs));

    worker.receiveMessage(new RelayMessage("a", "a--w1", "directive 1 true"));

    assertThat(worker.readLine()).isEqualTo("directive 1 true");
    assertThat(calls).isEqualTo(Collections.nCopies(expectedCloseCount, "close"));
  }
}
