package dev.headstart.broker.shard.routing;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.headstart.broker.rpc.Codec;
import dev.headstart.broker.rpc.PeerRpc;
import dev.headstart.broker.rpc.RpcMethod;
import dev.headstart.broker.shard.CorrectionPage;
import dev.headstart.broker.shard.CorrectionQuery;
import dev.headstart.broker.shard.KeySource;
import dev.headstart.broker.shard.KeySummary;
import dev.headstart.broker.shard.LaneBounds;
import dev.headstart.broker.shard.MatchNames;
import dev.headstart.broker.shard.MatchTag;
import dev.headstart.broker.shard.MessageKey;
import dev.headstart.broker.shard.NamePage;
import dev.headstart.broker.shard.OffsetGap;
import dev.headstart.broker.shard.PositionCheck;
import dev.headstart.broker.shard.ReadRequest;
import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.SeriesPage;
import dev.headstart.broker.shard.SeriesQuery;
import dev.headstart.broker.shard.SeriesWindow;
import dev.headstart.broker.shard.ShardPosition;
import dev.headstart.broker.shard.StateLimit;
import dev.headstart.broker.shard.TagValuePage;
import dev.headstart.broker.shard.TimeLookup;
import dev.headstart.broker.shard.WindowQuery;
import dev.headstart.broker.shard.leader.ShardLeader;
import dev.headstart.broker.shard.replica.LocalReplicas;
import dev.headstart.broker.shard.replica.SeriesReader;
import dev.headstart.broker.shard.replica.ShardReplica;
import dev.headstart.broker.shard.state.BatchCodec;
import dev.headstart.broker.shard.state.ShardCommand;
import dev.headstart.core.Json;
import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.history.LatencyPage;
import dev.headstart.core.history.LatencyQuery;
import dev.headstart.core.history.NotePage;
import dev.headstart.core.net.TrafficClass;
import dev.headstart.core.record.MissingRange;
import dev.headstart.core.record.StoredRecords;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.NotLeaderException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * An idempotent operation that runs on a shard's leader, whether that is this broker or another. On
 * the network, a request is the shard number (1 byte) and the encoded argument.
 */
record LeaderOperation<Q, R>(RpcMethod<ShardRequest<Q>, R> method, Handler<Q, R> handler) {
  static final LeaderOperation<ShardCommand, Registration> SUBMIT =
      declare(
          200,
          "shard-submit",
          TrafficClass.WRITE,
          ShardCommand::writeTo,
          ShardCommand::readFrom,
          createCodec(BatchCodec::writeRegistration, BatchCodec::readRegistration),
          (replica, leader, command) -> leader.submit(command));

  static final LeaderOperation<AppendRequest, Registration> APPEND =
      declare(
          206,
          "shard-append",
          TrafficClass.WRITE,
          (request, writer) -> {
            writer.writeLong(request.arrivalTimeMs());
            request.command().writeTo(writer);
          },
          reader -> new AppendRequest(reader.readLong(), ShardCommand.readFrom(reader)),
          createCodec(BatchCodec::writeRegistration, BatchCodec::readRegistration),
          (replica, leader, request) ->
              leader.submitAppend(request.command(), request.arrivalTimeMs()));

  static final LeaderOperation<ReadRequest, StoredRecords> READ =
      declare(
          201,
          "shard-read",
          TrafficClass.READ,
          ReadRequest::writeTo,
          ReadRequest::readFrom,
          createCodec(StoredRecords::writeTo, StoredRecords::readFrom),
          (replica, leader, request) -> replica.readAsLeader(request));

  static final LeaderOperation<SequenceQuery, Boolean> MAY_BE_REGISTERED =
      declareQuery(
          202,
          "shard-may-be-registered",
          SequenceQuery.class,
          Codec.ofJson(Boolean.class),
          (replica, leader, query) ->
              replica.mayBeRegistered(query.producer(), query.sequence(), query.ageMs()));

  /** A request can have 100,000 keys, so it is binary, and runs off the I/O thread. */
  static final LeaderOperation<KeyRequest, Optional<StateLimit>> RESERVE_KEYS =
      declare(
          203,
          "shard-reserve-keys",
          TrafficClass.QUERY,
          KeyRequest::writeTo,
          KeyRequest::readFrom,
          createCodec(
              (limit, writer) -> writer.writeList(limit.stream().toList(), StateLimit::writeTo),
              reader -> reader.readList(StateLimit::readFrom).stream().findAny()),
          (replica, leader, request) ->
              CompletableFuture.supplyAsync(
                  () -> leader.reserveKeys(request.source(), request.id(), request.keys())));

  static final LeaderOperation<KeyRequest, Boolean> CANCEL_RESERVATIONS =
      declare(
          207,
          "shard-cancel-reservations",
          TrafficClass.QUERY,
          KeyRequest::writeTo,
          KeyRequest::readFrom,
          Codec.ofJson(Boolean.class),
          (replica, leader, request) ->
              CompletableFuture.runAsync(
                      () -> leader.cancelReservations(request.id(), request.keys()))
                  .thenApply(unused -> true));

  static final LeaderOperation<String, List<OffsetGap>> FIND_MATCH_GAPS =
      declareQuery(
          219,
          "shard-find-match-gaps",
          String.class,
          new Codec<>(Json::encode, json -> List.of(Json.decode(json, OffsetGap[].class))),
          (replica, leader, match) ->
              CompletableFuture.completedFuture(replica.findMatchGaps(match)));

  static final LeaderOperation<SummaryRequest, List<KeySummary>> SUMMARIZE_MATCH =
      declareQuery(
          205,
          "shard-summarize-match",
          SummaryRequest.class,
          new Codec<>(Json::encode, json -> List.of(Json.decode(json, KeySummary[].class))),
          (replica, leader, request) ->
              replica.getSeriesReader().summarizeMatch(request.match(), request.page()));

  static final LeaderOperation<SeriesQuery, SeriesPage> READ_SERIES =
      declareQuery(
          230,
          "shard-read-series",
          SeriesQuery.class,
          createCodec(SeriesPage::writeTo, SeriesPage::readFrom),
          (replica, leader, query) -> replica.getSeriesReader().readPage(query));

  static final LeaderOperation<WindowQuery, SeriesWindow> READ_WINDOW =
      declareQuery(
          237,
          "shard-read-window",
          WindowQuery.class,
          createCodec(SeriesWindow::writeTo, SeriesWindow::readFrom),
          (replica, leader, query) -> replica.getSeriesReader().readWindow(query));

  static final LeaderOperation<List<MatchTag>, TagValuePage> READ_TAG_VALUES =
      declare(
          238,
          "shard-read-tag-values",
          TrafficClass.QUERY,
          (tags, writer) -> writer.writeList(tags, MatchTag::writeTo),
          reader -> reader.readList(MatchTag::readFrom),
          createCodec(TagValuePage::writeTo, TagValuePage::readFrom),
          (replica, leader, tags) ->
              CompletableFuture.completedFuture(
                  replica.getState().getSeries().readTagValues(tags)));

  static final LeaderOperation<Boolean, List<MissingRange>> FIND_MISSING_SERIES =
      declareQuery(
          229,
          "shard-find-missing-series",
          Boolean.class,
          new Codec<>(Json::encode, json -> List.of(Json.decode(json, MissingRange[].class))),
          (replica, leader, unused) ->
              CompletableFuture.completedFuture(replica.getSeriesReader().listMissingRanges()));

  static final LeaderOperation<LatencyQuery, LatencyPage> READ_LATENCIES =
      declareQuery(
          233,
          "shard-read-latencies",
          LatencyQuery.class,
          Codec.ofJson(LatencyPage.class),
          (replica, leader, query) -> replica.getSeriesReader().readLatencies(query));

  static final LeaderOperation<SeriesReader.NoteQuery, NotePage> READ_NOTES =
      declareQuery(
          234,
          "shard-read-notes",
          SeriesReader.NoteQuery.class,
          Codec.ofJson(NotePage.class),
          (replica, leader, query) -> replica.getSeriesReader().readNotes(query));

  static final LeaderOperation<NamePage, MatchNames> LIST_MATCHES =
      declareQuery(
          231,
          "shard-list-matches",
          NamePage.class,
          Codec.ofJson(MatchNames.class),
          (replica, leader, page) -> replica.getSeriesReader().listMatches(page));

  static final LeaderOperation<Long, TimeLookup> FIND_OFFSET =
      declareQuery(
          232,
          "shard-find-offset",
          Long.class,
          Codec.ofJson(TimeLookup.class),
          (replica, leader, timeMs) -> replica.getSeriesReader().findOffset(timeMs));

  static final LeaderOperation<ShardPosition, PositionCheck> CHECK_POSITION =
      declareQuery(
          204,
          "shard-check-position",
          ShardPosition.class,
          Codec.ofJson(PositionCheck.class),
          (replica, leader, position) -> replica.getSeriesReader().checkPosition(position));

  static final LeaderOperation<CorrectionQuery, CorrectionPage> READ_CORRECTIONS =
      declareQuery(
          245,
          "shard-read-corrections",
          CorrectionQuery.class,
          Codec.ofJson(CorrectionPage.class),
          (replica, leader, query) -> replica.getSeriesReader().readCorrections(query));

  static final LeaderOperation<ShardCommand.RaiseFloor, LaneBounds> RAISE_FLOOR =
      declareQuery(
          602,
          "shard-raise-floor",
          ShardCommand.RaiseFloor.class,
          Codec.ofJson(LaneBounds.class),
          (replica, leader, command) ->
              leader
                  .submit(command)
                  .thenApply(
                      unused -> replica.getState().getLaneFloors().getBounds(command.lane())));

  static final List<LeaderOperation<?, ?>> ALL =
      List.of(
          RAISE_FLOOR,
          SUBMIT,
          APPEND,
          READ,
          MAY_BE_REGISTERED,
          RESERVE_KEYS,
          CANCEL_RESERVATIONS,
          FIND_MATCH_GAPS,
          SUMMARIZE_MATCH,
          READ_SERIES,
          READ_WINDOW,
          READ_TAG_VALUES,
          FIND_MISSING_SERIES,
          READ_LATENCIES,
          READ_NOTES,
          READ_CORRECTIONS,
          LIST_MATCHES,
          FIND_OFFSET,
          CHECK_POSITION);

  private static final int INITIAL_BUFFER_BYTES = 128;

  record SummaryRequest(String match, NamePage page) {}

  /** {@code arrivalTimeMs} is the Unix time at which the batch first reached the sender. */
  record AppendRequest(long arrivalTimeMs, ShardCommand command) {}

  record SequenceQuery(String producer, long sequence, long ageMs) {}

  record KeyRequest(KeySource source, long id, List<MessageKey> keys) {
    static KeyRequest readFrom(BinaryReader reader) {
      return new KeyRequest(
          new KeySource(
              reader.readString(), reader.readString(), reader.readList(BinaryReader::readString)),
          reader.readLong(),
          reader.readList(element -> MessageKey.wrap(element.readBytes())));
    }

    void writeTo(BinaryWriter writer) {
      writer.writeString(source.producer());
      writer.writeString(source.client());
      writer.writeList(source.tenantPrefixes(), (prefix, element) -> element.writeString(prefix));
      writer.writeLong(id);
      writer.writeList(keys, (key, element) -> element.writeBytes(key.toByteArray()));
    }
  }

  /** The operation itself. It must not block. */
  @FunctionalInterface
  interface Handler<Q, R> {
    CompletableFuture<R> handle(ShardReplica replica, ShardLeader leader, Q request);
  }

  record ShardRequest<Q>(int shard, Q argument) {}

  void registerHandler(PeerRpc rpc, LocalReplicas replicas) {
    rpc.registerHandler(
        method,
        (sender, request) ->
            replicas
                .findReplica(request.shard())
                .filter(replica -> replica.listUncommittedLossIds().isEmpty())
                .flatMap(
                    replica ->
                        replica
                            .findLeader()
                            .map(leader -> handler.handle(replica, leader, request.argument())))
                .orElseGet(
                    () -> failedFuture(new NotLeaderException(GroupId.ofShard(request.shard())))));
  }

  private static <Q, R> LeaderOperation<Q, R> declareQuery(
      int code, String name, Class<Q> argumentType, Codec<R> responseCodec, Handler<Q, R> handler) {
    return declare(
        code,
        name,
        TrafficClass.QUERY,
        (argument, writer) -> writer.writeBytes(Json.encode(argument)),
        reader -> Json.decode(reader.readBytes(), argumentType),
        responseCodec,
        handler);
  }

  private static <Q, R> LeaderOperation<Q, R> declare(
      int code,
      String name,
      TrafficClass trafficClass,
      BiConsumer<Q, BinaryWriter> argumentEncoder,
      Function<BinaryReader, Q> argumentDecoder,
      Codec<R> responseCodec,
      Handler<Q, R> handler) {
    Codec<ShardRequest<Q>> requestCodec =
        createCodec(
            (request, writer) -> {
              writer.writeByte(request.shard());
              argumentEncoder.accept(request.argument(), writer);
            },
            reader -> new ShardRequest<>(reader.readByte(), argumentDecoder.apply(reader)));
    return new LeaderOperation<>(
        RpcMethod.of(code, name, trafficClass, requestCodec, responseCodec), handler);
  }

  private static <T> Codec<T> createCodec(
      BiConsumer<T, BinaryWriter> encoder, Function<BinaryReader, T> decoder) {
    return new Codec<>(
        value -> {
          BinaryWriter writer = new BinaryWriter(INITIAL_BUFFER_BYTES);
          encoder.accept(value, writer);
          return writer.toByteArray();
        },
        bytes -> decoder.apply(new BinaryReader(bytes)));
  }
}
