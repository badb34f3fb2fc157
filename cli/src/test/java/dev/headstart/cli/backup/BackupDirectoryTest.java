package dev.headstart.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.headstart.autoscaler.RuntimeSettings;
import dev.headstart.broker.backup.BackupCut;
import dev.headstart.broker.cluster.topology.BackupLanes;
import dev.headstart.broker.control.SavedSettings;
import dev.headstart.cli.backup.BackupDirectory.GroupFile;
import dev.headstart.client.ClientConfig;
import dev.headstart.client.HeadstartClient;
import dev.headstart.core.InvalidInputException;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupMembers;
import dev.headstart.replication.snapshot.SnapshotManifest;
import dev.headstart.replication.snapshot.SnapshotManifest.StoredFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupDirectoryTest {
  private static final String GROUP = "shard-0";

  @TempDir Path root;
  private BackupDirectory directory;

  @BeforeEach
  void createDirectory() {
    directory = new BackupDirectory(root);
  }

  @ParameterizedTest
  @ValueSource(strings = {"manifest", "groups", "notes.txt"})
  void refusesADirectoryWithAnotherProgramsFile(String name) throws IOException {
    Path file = Files.writeString(root.resolve(name), "not a backup");

    assertThatThrownBy(directory::lockForWriting)
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("holds files that are no backup");
    assertThat(file).hasContent("not a backup");
  }

  @Test
  void acceptsOtherFilesBesideABackup() throws Exception {
    saveBackup(storeFile("a", "1"));
    Path config = Files.writeString(root.resolve("headstart.yaml"), "{}");

    directory.lockForWriting().close();
    directory.deleteOtherFiles(List.of());

    assertThat(config).hasContent("{}");
  }

  @Test
  void deletesOnlyTheFilesThatNeitherThePreviousNorTheNextBackupCanUse() throws IOException {
    GroupFile previous = storeFile("a", "1");
    BackupCut cut = saveBackup(previous);
    GroupFile expired = storeFile("b", "1");
    Path expiredPartial = directory.preparePartialFile(describeFile("c", "1"));
    GroupFile prefix = storeFile("d", "1");
    Path neededPartial = directory.preparePartialFile(describeFile("e", "1"));

    directory.deleteUnusableFiles(List.of(describeFile("d", "12"), describeFile("e", "12")));

    assertThat(RestoreCommand.verifyLatestBackup(directory, cut).files()).contains(previous);
    assertThat(List.of(directory.getPath(prefix), neededPartial)).allMatch(Files::exists);
    assertThat(List.of(directory.getPath(expired), expiredPartial)).noneMatch(Files::exists);
  }

  @Test
  void verifiesTheBackupThatHasReplacedTheOneThatItRead() throws IOException {
    GroupFile replacedFile = storeFile("a", "1");
    BackupCut replaced = saveBackup(replacedFile);
    Files.delete(directory.getPath(replacedFile));
    assertThatThrownBy(() -> RestoreCommand.verifyLatestBackup(directory, replaced))
        .hasMessageContaining("the backup is incomplete");

    BackupCut latest = saveBackup(storeFile("a", "12"));

    assertThat(RestoreCommand.verifyLatestBackup(directory, replaced).cut()).isEqualTo(latest);
  }

  @Test
  void uploadsSmallerChunksThroughAProxyWithALowerBodyLimit() throws IOException {
    String content = "0123456789a".repeat(5000);
    GroupFile file = storeFile("a", content);
    ByteArrayOutputStream received = new ByteArrayOutputStream();
    HttpServer proxy =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    proxy.createContext(
        "/",
        exchange -> {
          byte[] body = exchange.getRequestBody().readAllBytes();
          if (body.length > 10_000) {
            sendResponse(exchange, 413, "<html>Request Entity Too Large</html>");
            return;
          }
          if (("offset=" + received.size()).equals(exchange.getRequestURI().getQuery())) {
            received.write(body);
          }
          boolean isPlan = new String(body, UTF_8).contains("shard_count");
          sendResponse(
              exchange,
              200,
              isPlan
                  ? "{\"max_chunk_bytes\":1048576}"
                  : "{\"complete\":" + (received.size() == content.length()) + "}");
        });
    proxy.start();
    List<URI> urls = List.of(URI.create("http://127.0.0.1:" + proxy.getAddress().getPort()));
    try (HeadstartClient client =
        HeadstartClient.connect(ClientConfig.of(urls).withBrokers(urls, false))) {
      new RestoreUpload(client, directory, saveBackup(file))
          .restoreBackup(new SavedSettings(RuntimeSettings.NONE, 0, 0), List.of(file));
    } finally {
      proxy.stop(0);
    }

    assertThat(received.toString(UTF_8)).isEqualTo(content);
  }

  private static void sendResponse(HttpExchange exchange, int status, String body)
      throws IOException {
    exchange.sendResponseHeaders(status, body.length());
    exchange.getResponseBody().write(body.getBytes(UTF_8));
    exchange.close();
  }

  private static GroupFile describeFile(String name, String content) {
    return new GroupFile(GROUP, StoredFile.describeContent(name, content.getBytes(UTF_8)));
  }

  private GroupFile storeFile(String name, String content) throws IOException {
    return storeFile(name, content.getBytes(UTF_8));
  }

  private GroupFile storeFile(String name, byte[] content) throws IOException {
    GroupFile entry = new GroupFile(GROUP, StoredFile.describeContent(name, content));
    Files.move(Files.write(directory.preparePartialFile(entry), content), directory.getPath(entry));
    return entry;
  }

  private BackupCut saveBackup(GroupFile file) throws IOException {
    EntryPosition position = new EntryPosition(1, 1);
    GroupMembers members = new GroupMembers(position, List.of(0, 1, 2), List.of());
    byte[] manifest =
        new SnapshotManifest(position, members, List.of(file.file()), new byte[0]).encode();
    BackupCut.Group group =
        new BackupCut.Group(GROUP, 0, storeFile(SnapshotManifest.FILE_NAME, manifest).file());
    BackupCut cut =
        new BackupCut(UUID.randomUUID(), "cluster", "", 1, 0, 1, BackupLanes.NONE, List.of(group));
    directory.saveManifest(cut);
    return cut;
  }
}
