package dev.headstart.client;

import dev.headstart.core.Json;
import dev.headstart.core.control.RisingTerm;
import dev.headstart.core.control.TopicList;
import dev.headstart.core.message.LatestSums;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.jspecify.annotations.Nullable;

/**
 * The entry point of the Java client. Thread-safe. Use one per process: its producers and consumers
 * share connections, and what one learns about a failed broker moves the others too.
 */
public final class HeadstartClient implements AutoCloseable {
  private final HttpTransport transport;
  private final BrokerMonitor monitor;
  private final EndOffsetPoller poller;
  private final AtomicInteger nextAffinity =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(1 << 16));

  private HeadstartClient(ClientConfig config) {
    transport = new HttpTransport(config);
    monitor = new BrokerMonitor(transport);
    poller = new EndOffsetPoller(transport);
  }

  /** Creates a client. With discovery, it throws unless a broker answers within 5 seconds. */
  public static HeadstartClient connect(ClientConfig config) throws IOException {
    HeadstartClient client = new HeadstartClient(config);
    try {
      client.monitor.start();
      return client;
    } catch (IOException e) {
      client.close();
      throw e;
    }
  }

  /**
   * Lets this client's producers send to a shadow cluster, whose answer is otherwise an error.
   * Their messages then count as delivered although they are not saved.
   */
  public void allowShadowCluster() {
    transport.allowsShadow = true;
  }

  public List<URI> listBrokerUrls() {
    return transport.endpoints.listMemberUrls();
  }

  /** Returns how many attempts have timed out, lost their connection or got a 408 or 5xx. */
  public long getFailedAttemptCount() {
    return transport.failedAttemptCount.get();
  }

  /** Creates a producer with a new random id. Close it before this client. */
  public Producer createProducer() {
    return Producer.start(createBatchSender(UUID.randomUUID().toString()));
  }

  /**
   * Like {@link #createProducer}, and first registers the id with an empty batch, which {@link
   * #resolveBatch} requires.
   */
  public Producer createRegisteredProducer() throws IOException {
    BatchSender sender = createBatchSender(UUID.randomUUID().toString());
    sender.sendBatch(new byte[0], 0, BatchSender.RefusalPolicy.RETRY);
    return Producer.start(sender);
  }

  /**
   * Creates a producer that continues an input, wherever earlier producers with {@code producerId}
   * have ended, also in a crash. Give it the rest of {@code lines} with {@link Producer#sendLines}.
   *
   * @param lines the input from its start, without line feeds; the saved lines are consumed
   * @throws RequestRejectedException with status 409 if those lines differ from the saved ones, if
   *     the cluster has been recovered or restored since, or if another producer is using the id
   */
  public ResumedProducer resumeProducer(String producerId, Iterator<byte[]> lines)
      throws IOException {
    return ResumedProducer.resumeInput(createBatchSender(producerId), lines);
  }

  /**
   * Settles the last batch of a {@linkplain #createRegisteredProducer registered producer} that has
   * stopped with an unknown outcome, also in another process. It may be repeated.
   *
   * @param jsonLines the batch's lines, each with a line feed
   * @return the batch's message count if all of it is now saved; empty if none of it is or will be
   * @throws RequestRejectedException with status 409 if {@code jsonLines} is not that batch, or 410
   *     if the brokers no longer know the producer
   */
  public OptionalInt resolveBatch(BatchReference batch, byte[] jsonLines) throws IOException {
    return createBatchSender(batch.producerId()).resolveBatch(batch, jsonLines);
  }

  /**
   * Throws unless a URL answers within 5 seconds, which {@link #connect} checks only with
   * discovery.
   */
  public void requireReachable() throws IOException {
    try {
      monitor.requestFromAnyBroker(Request.ofGet(Role.CONSUME, "/healthz"));
    } catch (RequestRejectedException e) {
      // Many proxies answer /healthz themselves.
      monitor.requestFromAnyBroker(Request.ofGet(Role.PRODUCE, "/v1/brokers"));
    }
  }

  /** Creates a sender whose sequence starts at 1, so {@code producerId} must be unused. */
  public BatchSender createBatchSender(String producerId) {
    return new BatchSender(
        transport, producerId, new Affinity(nextAffinity.getAndIncrement(), List.of()));
  }

  /**
   * Saves {@code messages} exactly once without a producer id, with failover and retries of 429. It
   * suits a stateless caller, such as a request handler; a {@link Producer} is faster.
   *
   * @param idempotencyKey printable ASCII. A call with the same key and messages, from any process
   *     and within {@code storage.idempotency_window}, adds nothing. So repeat a call that has
   *     failed.
   * @throws RequestRejectedException with status 409 if the key was used with other messages
   */
  public PostResult postMessages(List<Message> messages, String idempotencyKey) throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    for (Message message : messages) {
      body.writeBytes(message.encodeJson());
      body.write('\n');
    }
    return postJson(body.toByteArray(), idempotencyKey, PostResult.InvalidPolicy.FAIL);
  }

  /** Like {@link #postMessages}, for JSON Lines, a JSON array or one JSON object. */
  public PostResult postJson(byte[] json, String idempotencyKey, PostResult.InvalidPolicy policy)
      throws IOException {
    return MessagePoster.postJson(transport, json, idempotencyKey, policy);
  }

  /**
   * Sends a match event with failover, and returns once it is replicated. Its retries record it
   * once.
   *
   * @throws RequestRejectedException if the event is invalid, as with an unknown name
   */
  public void sendEvent(Event event) throws IOException {
    byte[] body = event.encodeJson(UUID.randomUUID().getLeastSignificantBits());
    requestJson(Role.PRODUCE, "POST", "/v1/events", body, transport.config.attemptTimeout());
  }

  /** Opens a stream. When this returns, the consumer's starting offsets are fixed. */
  public ScoreConsumer openConsumer(Subscription subscription) throws IOException {
    return openConsumer(subscription, List.of());
  }

  /** Opens a stream on the first of {@code preferredUrls} that works, or else on any broker. */
  public ScoreConsumer openConsumer(Subscription subscription, List<URI> preferredUrls)
      throws IOException {
    return ScoreConsumer.open(
        transport,
        poller,
        subscription,
        new Affinity(nextAffinity.getAndIncrement(), preferredUrls));
  }

  /**
   * Opens {@code stripeCount} streams for each shard, on different brokers. When this returns, the
   * consumer's starting offsets are fixed.
   *
   * @param stripeCount up to {@link Stripe#MAX_COUNT}; allow one for every 250,000 messages/s
   */
  public ParallelConsumer openParallelConsumer(Subscription subscription, int stripeCount)
      throws IOException {
    return openParallelConsumer(subscription, stripeCount, messages -> {});
  }

  /**
   * Like {@link #openParallelConsumer(Subscription, int)}, for work on each record that one thread
   * cannot keep up with.
   *
   * @param preview receives each non-empty result of {@code pollMessages} in advance, concurrently
   *     and in any order, on the thread that has decoded it
   */
  public ParallelConsumer openParallelConsumer(
      Subscription subscription, int stripeCount, Consumer<List<ScoredMessage>> preview)
      throws IOException {
    return ParallelConsumer.open(this::openConsumer, subscription, stripeCount, preview);
  }

  /**
   * Opens a consumer of the later scores of records with {@link ScoredMessage#retrying}.
   *
   * @throws RequestRejectedException if the subscription is invalid or the token does not permit it
   */
  public CorrectionConsumer openCorrections(Subscription subscription) throws IOException {
    return new CorrectionConsumer(
        transport, subscription, new Affinity(nextAffinity.getAndIncrement(), List.of()));
  }

  /** Returns a consumer of a match's series, which connects in its first poll. */
  public SeriesConsumer openSeries(SeriesSubscription subscription) {
    return new SeriesConsumer(
        transport, subscription, new Affinity(nextAffinity.getAndIncrement(), List.of()));
  }

  /**
   * Returns the terms that have risen in {@code match} in the last seconds, the strongest first.
   * They are users' unmoderated words. It needs the consume role.
   */
  public List<RisingTerm> fetchTopics(String match) throws IOException {
    return Json.decode(
            getJson("/v1/matches/" + Request.encodeComponent(match) + "/topics"), TopicList.class)
        .topics();
  }

  /** Returns a match's sums over the last final seconds, of which {@code window} has up to 300. */
  public LatestSums fetchLatest(String match, Duration window) throws IOException {
    String target =
        "/v1/matches/"
            + Request.encodeComponent(match)
            + "/latest?window="
            + window.toMillis()
            + "ms";
    return Json.decode(getJson(target), LatestSums.class);
  }

  /** Returns the offset that each shard's next scored message will have. */
  public Map<Integer, Long> fetchEndOffsets() throws IOException {
    try (ScoreConsumer consumer = openConsumer(Subscription.startFrom("latest"))) {
      return consumer.getNextOffsets();
    }
  }

  /** Returns the JSON body of a GET that needs the consume role, such as {@code /v1/status}. */
  public byte[] getJson(String target) throws IOException {
    return requestJson(Role.CONSUME, "GET", target, null, transport.config.attemptTimeout());
  }

  /**
   * Sends a request with failover and returns its JSON body. The request may be executed more than
   * once, so it must be idempotent.
   *
   * @param target the encoded path and query
   * @param attemptTimeout how long one broker may take to answer
   * @throws RequestRejectedException if a broker answers with 3xx or 4xx
   */
  public byte[] requestJson(
      Role role, String method, String target, byte @Nullable [] json, Duration attemptTimeout)
      throws IOException {
    return requestJson(role, method, () -> target, json, attemptTimeout);
  }

  /** Supplies a request's encoded path and query before each attempt. */
  public interface TargetSource {
    /** An exception ends the retries, and is thrown to the request's caller. */
    String prepareTarget() throws IOException;
  }

  /** Like {@link #requestJson(Role, String, String, byte[], Duration)}, with a varying target. */
  public byte[] requestJson(
      Role role,
      String method,
      TargetSource target,
      byte @Nullable [] json,
      Duration attemptTimeout)
      throws IOException {
    ByteArrayEntity body =
        json == null ? null : new ByteArrayEntity(json, ContentType.APPLICATION_JSON);
    return requireSuccess(sendRequest(role, method, target, body, attemptTimeout));
  }

  /**
   * Sends JSON Lines as the batch {@code sequence}, for a caller that manages sequences itself, and
   * returns the acknowledgement's JSON. It completes the batch whichever format an earlier attempt
   * had. It neither retries a 429 nor cancels a rejected batch.
   *
   * @param target the batch's encoded path and query
   * @throws RequestRejectedException if a broker answers with 3xx or 4xx
   */
  public byte[] putBatch(
      TargetSource target, long sequence, byte[] jsonLines, Duration attemptTimeout)
      throws IOException {
    return requireSuccess(
        transport.formats.sendInEitherFormat(
            new BatchPayload.Lines(jsonLines, jsonLines.length),
            sequence,
            body -> sendRequest(Role.PRODUCE, "PUT", target, body, attemptTimeout)));
  }

  private Response sendRequest(
      Role role,
      String method,
      TargetSource target,
      @Nullable HttpEntity body,
      Duration attemptTimeout)
      throws IOException {
    return new Failover(transport, Affinity.createRandom(), transport.config.retryTimeout())
        .sendRequest(
            () -> new Request(role, method, target.prepareTarget(), body),
            attemptTimeout,
            () -> {});
  }

  private static byte[] requireSuccess(Response response) throws RequestRejectedException {
    if (!response.isSuccess()) {
      throw response.toException();
    }
    return response.body;
  }

  /** Closes every connection; requests in progress fail. */
  @Override
  public void close() {
    monitor.close();
    poller.close();
    transport.close();
  }
}
