package dev.headstart.benchmarks.kafka;

import java.io.IOException;
import java.io.OutputStream;
import org.apache.kafka.connect.cli.ConnectDistributed;

/** A Kafka Connect worker that exits when its standard input closes. */
public final class ConnectWorkerMain {
  private ConnectWorkerMain() {}

  public static void main(String[] arguments) throws IOException {
    new Thread(() -> ConnectDistributed.main(arguments), "connect").start();
    System.in.transferTo(OutputStream.nullOutputStream());
    Runtime.getRuntime().halt(0);
  }
}
