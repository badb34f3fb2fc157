openapi: 3.1.0
info:
  title: Headstart
  version: 0.5.0
  description: >-
    Every broker serves every operation. http-api.md has the retry rules and the limits. Tokens are
    required only when the cluster has credentials, and the admin token is valid everywhere.
    tenants.md lists the operations that take a tenant's token, and what each shows to it.
    Rates are messages per second, and an unknown value is omitted.
servers:
  - url: http://127.0.0.1:7400
security: [{admin: []}]

paths:
  /v1/messages:
    post:
      operationId: postMessages
      summary: Save messages without a producer id, exactly once with an Idempotency-Key
      security: [{produce: []}]
      parameters:
        - {name: Idempotency-Key, in: header, description: "A repeat with the same body, within storage.idempotency_window, adds nothing. Each tenant has its own keys. Without a key, every request is new.", schema: {type: string, minLength: 1, maxLength: 1024}}
        - {name: invalid, in: query, description: "With skip, the valid messages of a JSON body are saved, and rejected lists the others.", schema: {enum: [fail, skip], default: fail}}
        - {name: age_ms, in: query, description: The time since the first attempt whose outcome is unknown., schema: {type: integer, format: int64, minimum: 0}}
        - {name: refused_ms, in: query, description: "The refused_ms of a 429, if every message was in that refused request. A retry with the same key does not need it.", schema: {type: integer, format: int64, minimum: 0}}
        - {name: timeline, in: query, description: The header Headstart-Timeline of an earlier acknowledgement., schema: {type: string}}
        - {name: Content-Encoding, in: header, schema: {enum: [identity, gzip, zstd]}}
      requestBody:
        description: >-
          JSON Lines, one JSON array of messages, or messages that each span several lines. The body decides
          which, under any Content-Type outside application/vnd.headstart.*. In the last two forms, a line number counts messages.
        content:
          application/json:
            schema:
              oneOf: [{$ref: "#/components/schemas/Message"}, {type: array, items: {$ref: "#/components/schemas/Message"}}]
            example: [{match: m1, player: p9, text: what a goal}, {match: m1, text: offside}]
          application/x-ndjson:
            schema: {$ref: "#/components/schemas/Message"}
            example: {match: m1, text: what a goal}
          application/vnd.headstart.chunks.v1:
            schema: {description: "Compressed binary chunks; see binary-batches.md."}
      responses:
        "200":
          description: Every accepted message is saved.
          content:
            application/json:
              schema: {type: object, required: [accepted], properties: {accepted: {type: integer}, rejected: {$ref: "#/components/schemas/Rejected"}}}
        "202":
          description: A shadow cluster has observed the messages, and saved nothing.
          content: {application/json: {schema: {type: object, required: [saved], properties: {saved: {const: false}, observed: {type: integer}, detail: {type: string}, rejected: {$ref: "#/components/schemas/Rejected"}}}}}
        "400": {$ref: "#/components/responses/Problem", description: "Nothing was saved; rejected names every invalid line."}
        "409": {$ref: "#/components/responses/Problem", description: "The key was used with another body, or the reason is timeline_changed."}
        "410": {$ref: "#/components/responses/Problem", description: "The key may have expired since an earlier attempt, whose outcome is unknown."}
        "413": {$ref: "#/components/responses/Problem", description: "This delivery saved nothing; detail names the limit."}
        "429": {$ref: "#/components/responses/RetryLater", description: "This delivery saved nothing. With limit, the tenant has too many idempotency keys."}
        "503": {$ref: "#/components/responses/RetryLater", description: "The outcome is unknown. Resend the same bytes with the same key; without a key, that can store messages twice."}
        default: {$ref: "#/components/responses/Problem"}

  /v1/producers/{producer}/batches/{sequence}:
    put:
      operationId: putBatch
      summary: Save a batch of messages, exactly once
      security: [{produce: []}]
      parameters:
        - {name: producer, in: path, required: true, schema: {type: string}, example: kiosk-1}
        - {name: sequence, in: path, required: true, schema: {type: integer, format: int64, minimum: 0}, example: 1}
        - {name: reported, in: query, description: /v1/demand has already counted these messages., schema: {type: boolean, default: false}}
        - {name: age_ms, in: query, description: The time since the first attempt whose outcome is unknown., schema: {type: integer, format: int64, minimum: 0, default: 0}}
        - {name: refused_ms, in: query, description: "The refused_ms of a 429, if every message of this batch was in that refused batch. Reports then count them once.", schema: {type: integer, format: int64, minimum: 0}}
        - {name: Content-Encoding, in: header, schema: {enum: [identity, gzip, zstd]}}
        - {name: timeline, in: query, description: "The header Headstart-Timeline of this producer's first acknowledgement.", schema: {type: string}}
      requestBody:
        description: >-
          One message per line. Any Content-Type outside application/vnd.headstart.* means JSON Lines. CRLF, byte order marks, blank lines
          and a missing last line end are accepted. null means absent, and unknown fields are ignored.
          These get 400: invalid UTF-8, an unpaired surrogate escape, a repeated field, a known field in
          the wrong letter case, a field name over 256 bytes, an array, and an object that spans lines
          or shares one.
        content:
          application/x-ndjson:
            schema: {$ref: "#/components/schemas/Message"}
            example: {match: m1, player: p9, text: what a goal, id: a1, time_ms: 1234}
          application/vnd.headstart.chunks.v1:
            schema: {description: "Compressed binary chunks; see binary-batches.md. The header Headstart-Chunks of each acknowledgement offers this format."}
      responses:
        "200": {$ref: "#/components/responses/Accepted"}
        "202":
          description: A shadow cluster has observed the batch, and saved nothing.
          content: {application/json: {schema: {type: object, required: [saved], properties: {saved: {const: false}, observed: {type: integer}, detail: {type: string}}}}}
        "400": {$ref: "#/components/responses/Problem", description: "Nothing was saved; detail names the line and field."}
        "409": {$ref: "#/components/responses/Problem", description: "The sequence is below the latest or had another body. With the reason timeline_changed, timeline is not the current one, which the field timeline gives."}
        "410": {$ref: "#/components/responses/Problem", description: "A shard may have evicted the producer, or cannot tell how an earlier release split the batch, so earlier attempts may or may not be saved."}
        "413": {$ref: "#/components/responses/Problem", description: "This delivery saved nothing; detail names the limit."}
        "415": {$ref: "#/components/responses/Problem", description: The Content-Type names a binary format that this release does not read.}
        "429": {$ref: "#/components/responses/RetryLater", description: "This delivery saved nothing. To give the batch up, cancel its sequence with an empty body."}
        "503": {$ref: "#/components/responses/RetryLater", description: The outcome is unknown. Resend the same bytes.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/demand:
    post:
      operationId: postDemand
      description: Send those messages later with reported=true.
      summary: Show the detectors a sample of messages that wait in the producer's queue
      security: [{produce: []}]
      parameters:
        - {name: count, in: query, required: true, description: The number of messages that the sample stands for., schema: {type: integer, minimum: 0, maximum: 1000000}, example: 10}
        - {name: repeated, in: query, description: "The number of leading lines that an earlier sample or batch had. They help to divide count among the matches, and their texts are ignored.", schema: {type: integer, minimum: 0, default: 0}}
      requestBody:
        content:
          application/x-ndjson:
            schema: {$ref: "#/components/schemas/Message"}
            example: {match: m1, text: what a goal}
      responses:
        "200":
          description: Nothing was saved.
          content:
            application/json:
              schema: {type: object, required: [sampled], properties: {sampled: {type: integer}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events:
    post:
      operationId: postEvent
      summary: Report a match event
      security: [{produce: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Event"}
            example: {match: m1, event: goal, player: p9}
      responses:
        "200": {$ref: "#/components/responses/Accepted"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/scores:
    get:
      operationId: getScores
      summary: Stream scored messages
      security: [{consume: []}]
      parameters:
        - name: from
          in: query
          description: >-
            earliest, latest, the next offset of each requested shard, such as 0:18,1:43, or a time in
            ISO 8601 or Unix milliseconds. A time starts at the first retained record with that or a
            later received_ms, and waits for it if need be. An offset may have the suffix @TIME_MS, a received_ms
            that no earlier record of the shard exceeded, as in Headstart-Resume-From.
          schema: {type: string, default: earliest}
        - {name: to_ms, in: query, description: "Ends the stream after the records with a lower received_ms. It waits for them unless follow is false.", schema: {type: integer, format: int64, minimum: 0}}
        - {name: match, in: query, schema: {type: string}, example: m1}
        - {name: player, in: query, schema: {type: string}, example: p9}
        - {name: shard, in: query, description: Comma-separated shard numbers., schema: {type: string}, example: "0,1,2"}
        - name: stripe
          in: query
          description: I/N selects the records with (offset / stripe_size) mod N = I, for N up to 64, so that N connections can share a hot shard.
          schema: {type: string, default: 0/1}
          example: 0/2
        - name: stripe_size
          in: query
          description: The consecutive offsets of one stripe. From 8,192, the broker does not read the other stripes' records.
          schema: {type: integer, minimum: 1, maximum: 1048576, default: 1024}
          example: 16384
        - {name: follow, in: query, schema: {type: boolean, default: true}, example: false}
        - name: positions
          in: query
          description: 'Adds lines such as {"position":"0:18","resume_from":"0:18@1799412907123"} after records that a filter dropped.'
          schema: {type: boolean, default: false}
          example: false
        - {name: Last-Event-ID, in: header, description: Replaces from., schema: {type: string}}
      responses:
        "200":
          description: >-
            One record per line or per event. Empty lines are keep-alives, and events without data
            advance the id past filtered records. BlockFrameEncoder describes the blocks; a request for
            them with a filter, or for another version, gets JSON Lines.
          headers:
            Headstart-Offsets: {required: true, description: The starting offset of each shard., schema: {type: string}}
            Headstart-Resume-From: {required: true, description: "The starting offsets with times, as a value for from.", schema: {type: string}}
            Headstart-Missing: {description: "The ranges of received_ms of which requested data is missing, as in 1000-5000;reason=expired, 8000-9000;reason=lost. An event stream repeats each as an event named missing.", schema: {type: string}}
            Headstart-From-Ms: {description: "The time in from, in Unix milliseconds. Until a record has reached it, a stream that resumes from a position can contain earlier records.", schema: {type: integer, format: int64}}
            Headstart-Filtered: {description: "Present if the token is a tenant's, so that offsets have gaps.", schema: {type: boolean}}
            Headstart-End-Offsets: {description: "With follow=false, or with to_ms once they are known, the offsets at which the response ends.", schema: {type: string}}
          content:
            application/x-ndjson: {schema: {$ref: "#/components/schemas/ScoredMessage"}}
            text/event-stream: {schema: {type: string}}
            application/vnd.headstart.blocks.v3: {schema: {type: string, format: binary}}
        "204": {description: "The response is bounded, and Last-Event-ID is the id of its last event, which is named end."}
        "400": {$ref: "#/components/responses/Problem", description: "A parameter is invalid, or from omits a requested shard or is beyond its end."}
        "409": {$ref: "#/components/responses/Problem", description: "A recovery or a restore has removed records before a requested offset. Continue at resume_from, or after a trial restore at the earliest position that detail names."}
        "410": {$ref: "#/components/responses/Problem", description: "Retention has removed a requested offset, or may have removed records that follow a loss before one."}
        "503": {$ref: "#/components/responses/RetryLater"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/corrections:
    get:
      operationId: getCorrections
      summary: Stream the later scores of records that were output with retrying
      security: [{consume: []}]
      parameters:
        - name: from
          in: query
          description: >-
            earliest, latest, a time in ISO 8601 or Unix milliseconds, which selects by corrected_ms, or
            the position of each requested shard, such as 0:529725974708225,1:0. The position after a
            correction is its correction_id plus 1.
          schema: {type: string, default: earliest}
        - {name: match, in: query, schema: {type: string}, example: m1}
        - {name: player, in: query, schema: {type: string}, example: p9}
        - {name: shard, in: query, description: Comma-separated shard numbers., schema: {type: string}, example: "0,1,2"}
        - {name: follow, in: query, schema: {type: boolean, default: true}, example: false}
        - name: positions
          in: query
          description: 'Adds lines such as {"position":"0:18","resume_from":"0:18"} when the position advances without a correction.'
          schema: {type: boolean, default: false}
          example: false
        - {name: Last-Event-ID, in: header, description: Replaces from., schema: {type: string}}
      responses:
        "200":
          description: One correction per line or per event. Empty lines and comments are keep-alives.
          headers:
            Headstart-Resume-From: {required: true, description: "The starting position of each shard, as a value for from.", schema: {type: string}}
            Headstart-Missing: {description: "The range of corrected_ms after a time in from that retention has removed, as for scores.", schema: {type: string}}
            Headstart-End-Offsets: {description: "With follow=false, the positions at which the response ends.", schema: {type: string}}
          content:
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Correction"}}
            text/event-stream: {schema: {type: string}}
        "204": {description: "The response is bounded, and Last-Event-ID is the id of its last event, which is named end."}
        "400": {$ref: "#/components/responses/Problem", description: "A parameter is invalid, or from omits a requested shard."}
        "409": {$ref: "#/components/responses/Problem", description: "A recovery or a restore has removed corrections before a requested position. Continue at resume_from, which is the earliest correction of that shard."}
        "410": {$ref: "#/components/responses/Problem", description: "Retention has removed corrections after a requested position. Continue at resume_from."}
        "503": {$ref: "#/components/responses/RetryLater"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/matches:
    get:
      operationId: getMatches
      summary: List the matches that have a series or key state
      security: [{consume: []}]
      parameters:
        - {name: after, in: query, description: The previous page's next., schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}, example: 10}
      responses:
        "200":
          description: Sorted by name.
          content: {application/json: {schema: {$ref: "#/components/schemas/MatchList"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/matches/{match}/series:
    get:
      operationId: getSeries
      summary: Stream a match's sentiment over time
      security: [{series: []}, {consume: []}, {url: []}]
      parameters:
        - {name: match, in: path, required: true, schema: {type: string}, example: m1}
        - {name: interval, in: query, description: Whole seconds. Intervals start at multiples of it in Unix time., schema: {type: string, default: 1s}, example: 1s}
        - {name: player, in: query, schema: {type: string}, example: p9}
        - name: by
          in: query
          description: >-
            With player, each player has separate rows; messages without a player come first, and lack the field. With tag:NAME, each value of that tag has
            separate rows, and messages without the tag have none. NAME is lang, model or in the setting series.tags. A tag cannot be combined with player.
          schema: {type: string, pattern: "^(player|lang|model|tag:[^:]+)$"}
          example: player
        - {name: tag, in: query, description: "NAME:VALUE, such as team:home. Only that value's rows.", schema: {type: string}}
        - {name: from_ms, in: query, description: The least start_ms. By default the first row that retention has not cut into., schema: {type: integer, minimum: 0}, example: 0}
        - {name: to_ms, in: query, description: Only rows with a lower start_ms., schema: {type: integer, minimum: 0}}
        - {name: follow, in: query, description: "false ends after the current second. If no second becomes final for 12 s, the response is aborted.", schema: {type: boolean, default: true}, example: false}
        - {name: end_marker, in: query, description: 'Ends a complete JSON Lines response with the line {"end":true}.', schema: {type: boolean, default: false}, example: false}
        - {name: include_unscored, in: query, description: "Also sends the rows of intervals with only errors or unreadable texts. They have count 0 and no mean_score.", schema: {type: boolean, default: false}, example: false}
        - {name: Last-Event-ID, in: header, description: Replaces from_ms., schema: {type: string}}
      responses:
        "200":
          description: One final row per line or per event. Empty lines and comments are keep-alives.
          headers:
            Headstart-Missing: {description: "The ranges of received_ms of which requested data is missing, as in 1000-5000;reason=expired, 8000-9000;reason=lost. An event stream repeats each as an event named missing.", schema: {type: string}}
            Cache-Control: {description: "max-age=60 for JSON Lines with a to_ms before which every row is final, and otherwise no-store.", schema: {type: string}}
            ETag: {description: Present if the response may be cached., schema: {type: string}}
          content:
            application/x-ndjson: {schema: {$ref: "#/components/schemas/SeriesRow"}}
            text/event-stream: {schema: {type: string}}
        "304": {description: If-None-Match has the ETag of this range of final rows.}
        "204": {description: "The response is bounded, and Last-Event-ID is the id of its last event, which is named end."}
        "503": {$ref: "#/components/responses/RetryLater"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/matches/{match}/topics:
    get:
      operationId: getTopics
      summary: Get the terms that are rising in a match's texts
      description: They are users' unmoderated words, so a series token gets 403. Without a controller the answer is 503.
      security: [{consume: []}]
      parameters:
        - {name: match, in: path, required: true, schema: {type: string}, example: m1}
      responses:
        "200":
          description: Up to 20 terms, the strongest rise first. The list is empty if none is rising, or the match is not live.
          content:
            application/json:
              schema:
                type: object
                required: [topics]
                properties:
                  topics:
                    type: array
                    items:
                      type: object
                      required: [term, share, baseline_share]
                      properties:
                        term: {type: string, description: "A word, a score or an emoji, in lower case."}
                        share: {type: number, description: The fraction of the recent texts that contain it.}
                        baseline_share: {type: number, description: The same fraction before the rise.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/matches/{match}/latest:
    get:
      operationId: getLatest
      summary: Get a match's sums over the last final seconds
      security: [{series: []}, {consume: []}, {url: []}]
      parameters:
        - {name: match, in: path, required: true, schema: {type: string}, example: m1}
        - {name: window, in: query, description: "Whole seconds, up to 5m.", schema: {type: string, default: 10s}, example: 10s}
        - {name: If-None-Match, in: header, schema: {type: string}}
      responses:
        "200":
          description: The sums for the match, its players and its tags. A match without messages has count 0.
          headers:
            Cache-Control: {description: max-age=1, schema: {type: string}}
            ETag: {description: Equal on all brokers for the same answer., schema: {type: string}}
            Headstart-Missing: {description: As for a series., schema: {type: string}}
          content: {application/json: {schema: {$ref: "#/components/schemas/LatestSums"}}}
        "304": {description: If-None-Match has the ETag of the current answer.}
        "503": {$ref: "#/components/responses/RetryLater"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/matches/{match}:
    get:
      operationId: getMatch
      summary: Get each player's count and running score
      security: [{consume: []}]
      parameters:
        - {name: match, in: path, required: true, schema: {type: string}, example: m1}
        - {name: after, in: query, description: The previous page's next., schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}, example: 10}
      responses:
        "200":
          description: The keys of the match, sorted by player.
          content: {application/json: {schema: {$ref: "#/components/schemas/MatchSummary"}}}
        "404": {$ref: "#/components/responses/Problem", description: The match has no key state.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/status:
    get:
      operationId: getStatus
      summary: Get the state of the cluster
      security: [{consume: []}]
      responses:
        "200":
          description: From memory, also without a controller. runbook.md lists the readiness codes.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/brokers:
    get:
      operationId: getBrokers
      summary: List the brokers, for a producer that has no consume token
      security: [{produce: []}]
      responses:
        "200":
          description: The brokers of GET /v1/status.
          content: {application/json: {schema: {$ref: "#/components/schemas/Brokers"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/timeline:
    get:
      operationId: getTimeline
      summary: Identify the cluster and its recoveries, for a producer that stores what it has saved
      security: [{produce: []}]
      responses:
        "200":
          description: The id differs for another cluster, and changes with each `recover` of a shard, which a restore includes and a rollback does not.
          content: {application/json: {schema: {type: object, required: [id], properties: {id: {type: string}}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/history:
    get:
      operationId: getHistory
      summary: Get one status sample per second for the last 15 minutes
      security: [{consume: []}]
      parameters:
        - {name: after_ms, in: query, schema: {type: integer, minimum: 0}, example: 0}
      responses:
        "200":
          description: Oldest first.
          content: {application/json: {schema: {$ref: "#/components/schemas/History"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/history/notes:
    get:
      operationId: getNotes
      summary: Get a page of the history's samples, ingress counts, events and decisions
      security: [{consume: []}]
      parameters:
        - {name: from_ms, in: query, schema: {type: integer, minimum: 0}, example: 0}
        - {name: to_ms, in: query, schema: {type: integer, minimum: 0}}
        - {name: after, in: query, description: The previous page's next., schema: {type: integer, minimum: 0}, example: 0}
      responses:
        "200":
          description: A note can occur twice, with the same time_ms and broker_id.
          headers:
            Headstart-Missing: {description: "The ranges of time_ms of which requested notes may be missing, as for scores.", schema: {type: string}}
          content: {application/json: {schema: {$ref: "#/components/schemas/NotePage"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/history/latencies:
    get:
      operationId: getLatencies
      summary: Get a page of each match's latencies by the second of receipt
      security: [{consume: []}]
      parameters:
        - {name: from_second, in: query, description: Unix seconds., schema: {type: integer, minimum: 0}, example: 0}
        - {name: match, in: query, description: "The only match with rows of its own. The others are summed by tenant, as its prefix and (other matches).", schema: {type: string}}
      responses:
        "200":
          description: One row for each shard, match and second before next_second.
          content: {application/json: {schema: {$ref: "#/components/schemas/LatencyPage"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/history/tenants:
    get:
      operationId: getTenantHistory
      summary: Get which tenant owned which prefix when
      security: [{consume: []}]
      responses:
        "200":
          description: The tenants in force, and the ownerships in the order of their start.
          content:
            application/json:
              schema:
                type: object
                required: [current, overridden, ownerships]
                properties:
                  current: {$ref: "#/components/schemas/Tenants"}
                  overridden: {type: boolean, description: Whether the tenants were set at run time.}
                  ownerships:
                    type: array
                    items:
                      type: object
                      required: [tenant, match_prefix, first_second]
                      properties:
                        tenant: {type: string}
                        match_prefix: {type: string}
                        first_second: {type: integer, description: Unix seconds.}
                        last_second: {type: integer, description: Omitted until the ownership ends.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/usage:
    get:
      operationId: getUsage
      summary: Get each tenant's messages and cost, by default for the whole history
      security: [{consume: []}]
      parameters:
        - {name: from_ms, in: query, description: Rounded down to a second., schema: {type: integer, minimum: 0}}
        - {name: to_ms, in: query, description: Rounded up to a second., schema: {type: integer, minimum: 0}}
        - {name: tenant, in: query, description: "Only this tenant's line. A tenant's token gets only its own.", schema: {type: string}}
      responses:
        "200":
          description: One line for each tenant. The lines add up to the cluster's figures.
          content:
            application/x-ndjson:
              schema:
                type: object
                required: [tenant, accepted, refused, core_seconds, from_ms, to_ms]
                properties:
                  tenant: {type: string}
                  accepted: {type: integer, description: "The messages that were saved, also by a retry."}
                  refused: {type: integer, description: "The messages that got 429, each once."}
                  core_seconds: {type: number}
                  from_ms: {type: integer}
                  to_ms: {type: integer, description: Earlier than requested if later messages are still unscored.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/report:
    get:
      operationId: getReport
      summary: Download the report of up to 12 hours, by default the last three
      description: The answer is 400 if the range needs over a quarter of the broker's heap, or a page of over 64 MiB. `headstart report` has neither limit.
      security: [{consume: []}]
      parameters:
        - {name: from_ms, in: query, schema: {type: integer, minimum: 0}}
        - {name: to_ms, in: query, schema: {type: integer, minimum: 0}}
        - {name: match, in: query, description: Only this match's verdict and windows., schema: {type: string}}
        - {name: tenant, in: query, description: "Only this tenant's verdicts and usage. The default is the token's tenant.", schema: {type: string}}
        - {name: format, in: query, description: "json needs a tenant and no match, and gives the file of `headstart report --tenant`.", schema: {enum: [html, json], default: html}}
      responses:
        "200":
          description: A self-contained page.
          content: {text/html: {schema: {type: string}}, application/json: {schema: {}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/status/matches:
    get:
      operationId: listLiveMatches
      summary: List, search and page the live matches
      description: The matches with recent messages or events. A tenant's token gets only its own. Without a controller the answer is 503.
      security: [{consume: []}]
      parameters:
        - {name: search, in: query, description: "Text that the name must contain, in any case.", schema: {type: string}}
        - {name: alerts_only, in: query, schema: {type: boolean, default: false}}
        - {name: after, in: query, description: The previous page's next., schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}, example: 10}
      responses:
        "200":
          description: In the order of the names.
          content:
            application/json:
              schema:
                type: object
                required: [matches, total]
                properties:
                  matches: {type: array, items: {$ref: "#/components/schemas/MatchStatus"}}
                  total: {type: integer, description: The count of the selected matches on all pages.}
                  next: {type: string, description: Absent on the last page.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/decisions:
    get:
      operationId: getDecisions
      summary: Get the most recent scaling decisions
      description: The last 2,000 are replicated. Without a controller the answer is 503.
      security: [{consume: []}]
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 0}, example: 10}
      responses:
        "200":
          description: Oldest first.
          content: {application/json: {schema: {$ref: "#/components/schemas/Decisions"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/settings:
    get:
      operationId: getSettings
      summary: Get the run-time settings, with every acknowledged change
      security: [{consume: []}]
      responses:
        "200": {$ref: "#/components/responses/Settings"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/settings/ceiling:
    put:
      operationId: putCeiling
      summary: Override the admission ceiling
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/CeilingRequest"}
            example: {ceiling: 3k/s}
      responses:
        "200": {$ref: "#/components/responses/Settings"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteCeiling
      summary: Restore the configured ceiling
      responses:
        "200": {$ref: "#/components/responses/Settings"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/settings/retention:
    put:
      operationId: putRetention
      summary: Override the retention
      description: Every shard has the new value before the 200.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/RetentionRequest"}
            example: {retention: 12h}
      responses:
        "200": {$ref: "#/components/responses/Settings"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteRetention
      summary: Restore the configured retention
      responses:
        "200": {$ref: "#/components/responses/Settings"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/settings/schedule:
    put:
      operationId: putSchedule
      summary: Replace the fixture schedule
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/ScheduleRequest"}
            example: {fixtures: [{match: m1, kickoff: "2099-05-29T20:00+02:00", duration: 3h}]}
      responses:
        "200": {$ref: "#/components/responses/Settings"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteSchedule
      summary: Remove the fixture schedule
      responses:
        "200": {$ref: "#/components/responses/Settings"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/settings/pin:
    put:
      operationId: putPin
      summary: Keep a minimum number of workers hot for a time
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/PinRequest"}
            example: {workers: 4, duration: 10m}
      responses:
        "200": {$ref: "#/components/responses/Settings"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deletePin
      summary: Remove the pin
      responses:
        "200": {$ref: "#/components/responses/Settings"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/settings/calibration:
    put:
      operationId: putCalibration
      summary: Replace the autoscaler section of the configuration
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [autoscaler]
              properties:
                autoscaler: {type: string, description: The section as YAML.}
            example: {autoscaler: "min_lead: 40s"}
      responses:
        "200": {$ref: "#/components/responses/Settings"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteCalibration
      summary: Restore the configured autoscaler section
      responses:
        "200": {$ref: "#/components/responses/Settings"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/settings/tenants:
    put:
      operationId: putTenants
      summary: Replace the tenants section of the configuration
      requestBody:
        description: JSON or YAML. Other sections are ignored.
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [tenants]
              properties:
                tenants:
                  type: object
                  additionalProperties:
                    type: object
                    properties:
                      match_prefix: {type: string}
                      ceiling: {type: string}
            example: {tenants: {sky: {match_prefix: sky-, ceiling: 100k/s}}}
      responses:
        "200": {$ref: "#/components/responses/Settings"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteTenants
      summary: Restore the configured tenants section
      responses:
        "200": {$ref: "#/components/responses/Settings"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/settings/learned:
    delete:
      operationId: deleteLearned
      summary: Discard the autoscaler's learned values
      responses:
        "200": {$ref: "#/components/responses/Settings"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/admin/cluster:
    get:
      operationId: getCluster
      summary: Get the brokers and the replicas of each group
      responses:
        "200": {$ref: "#/components/responses/Layout"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/admin/progress:
    get:
      operationId: getProgress
      summary: Get the moves that remain after a change of brokers, zones or replicas
      responses:
        "200":
          description: The remaining work. Nothing remains once all counts are 0.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Progress"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/admin/brokers/{id}:
    put:
      operationId: putBroker
      summary: Add a broker
      parameters:
        - {name: id, in: path, required: true, schema: {type: integer, minimum: 0}, example: 3}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/BrokerRequest"}
            example: {host: 127.0.0.1, port: 7403}
      responses:
        "200": {$ref: "#/components/responses/Layout"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteBroker
      summary: Remove a drained broker
      parameters:
        - {name: id, in: path, required: true, schema: {type: integer, minimum: 0}, example: 3}
      responses:
        "200": {$ref: "#/components/responses/Layout"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/admin/brokers/{id}/drain:
    post:
      operationId: drainBroker
      summary: Start to move every replica off a broker
      parameters:
        - {name: id, in: path, required: true, schema: {type: integer, minimum: 0}, example: 3}
      responses:
        "200": {$ref: "#/components/responses/Layout"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/admin/shards/{shard}/move:
    post:
      operationId: moveShard
      summary: Move a shard to a broker
      parameters:
        - {name: shard, in: path, required: true, schema: {type: integer, minimum: 0}, example: 0}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/MoveRequest"}
            example: {to: 1}
      responses:
        "200": {$ref: "#/components/responses/Layout"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/admin/agents:
    get:
      operationId: listAgents
      summary: List the agents that are connected to this broker
      responses:
        "200":
          description: The agents, by id.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [agents]
                properties:
                  agents: {type: array, items: {$ref: "#/components/schemas/Agent"}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/admin/agents/{id}/drain:
    post:
      operationId: drainAgent
      summary: Start to replace an agent's workers on other agents
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}, example: agent-1}
        - {name: force, in: query, description: "End the workers for which no other agent has a slot.", schema: {type: boolean, default: false}}
      responses:
        "200": {$ref: "#/components/responses/Agent"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: undrainAgent
      summary: Let a draining agent have workers again
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}, example: agent-1}
      responses:
        "200": {$ref: "#/components/responses/Agent"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/admin/upgrade:
    get:
      operationId: getUpgradeStatus
      summary: Get the cluster version, and the versions that each node supports
      responses:
        "200": {$ref: "#/components/responses/UpgradeStatus"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/admin/upgrade/finalize:
    post:
      operationId: finalizeUpgrade
      summary: Start to switch to the newest version, after which earlier releases are refused
      description: It answers 409 while there are obstacles. After a 200, poll the status until `cluster_version` is `target_version`.
      responses:
        "200": {$ref: "#/components/responses/UpgradeStatus"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/admin/clock/accept:
    post:
      operationId: acceptClockStep
      summary: Set the cluster's time to that of most brokers' clocks
      responses:
        "200":
          description: The step, which is 0 if the times were within 2 s, and the cluster's time after it.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [step_ms, time_ms]
                properties:
                  step_ms: {type: integer, format: int64}
                  time_ms: {type: integer, format: int64}
        default: {$ref: "#/components/responses/Problem"}

  /v1/admin/recover:
    post:
      operationId: recoverGroups
      summary: Restart groups that have lost their majority, which may lose data
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/RecoverRequest"}
            example: {accept_data_loss: true}
      responses:
        "200":
          description: The groups that needed recovery.
          content: {application/json: {schema: {$ref: "#/components/schemas/Recovery"}}}
        default: {$ref: "#/components/responses/Problem"}

  # The protocol of `headstart backup` and `headstart restore`. It can change between releases.
  /v1/admin/backups:
    post:
      operationId: takeBackupCut
      summary: Capture every group at one instant, and keep its files for 30 s
      parameters:
        - {name: pause_ms, in: query, description: The longest pause of the leaders., schema: {type: integer}}
      responses:
        "200": {description: "The id, and the manifest and broker of each group.", content: {application/json: {schema: {type: object, additionalProperties: true}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/admin/backups/{id}:
    put:
      operationId: renewBackupCut
      summary: Keep the files for another 30 s
      parameters:
        - {name: id, in: path, required: true, schema: {type: string, format: uuid}, example: 6f1c0f0e-5d0b-4c53-9a57-3f1f2b7f8a11}
      responses:
        "200": {description: Sent to every broker., content: {application/json: {schema: {type: object, additionalProperties: true}}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: closeBackupCut
      summary: Release the files
      parameters:
        - {name: id, in: path, required: true, schema: {type: string, format: uuid}, example: 6f1c0f0e-5d0b-4c53-9a57-3f1f2b7f8a11}
      responses:
        "200": {description: Sent to every broker., content: {application/json: {schema: {type: object, additionalProperties: true}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/admin/backups/{id}/groups/{group}/files/{name}:
    get:
      operationId: readBackupChunk
      summary: Read up to 1 MiB of a captured file
      parameters:
        - {name: id, in: path, required: true, schema: {type: string, format: uuid}, example: 6f1c0f0e-5d0b-4c53-9a57-3f1f2b7f8a11}
        - {name: group, in: path, required: true, schema: {type: string}, example: shard-0}
        - {name: name, in: path, required: true, schema: {type: string}, example: manifest}
        - {name: broker, in: query, description: The broker of the group., schema: {type: integer}}
        - {name: offset, in: query, description: In bytes., schema: {type: integer}}
        - {name: length, in: query, description: In bytes., schema: {type: integer}}
        - {name: repair, in: query, description: Repairs a damaged file first., schema: {type: boolean}}
      responses:
        "200": {description: The bytes., content: {application/octet-stream: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/admin/restores/{id}:
    put:
      operationId: beginRestore
      summary: Close an empty cluster to clients, and adopt the shard count and settings of a backup
      parameters:
        - {name: id, in: path, required: true, schema: {type: string, format: uuid}, example: 6f1c0f0e-5d0b-4c53-9a57-3f1f2b7f8a11}
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, additionalProperties: true}, example: {cluster_id: a, protocol_version: 3, shard_count: 3, settings: {settings: {fixtures: []}}}}}
      responses:
        "200": {description: Has max_chunk_bytes., content: {application/json: {schema: {type: object, additionalProperties: true}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/admin/restores/{id}/groups/{group}/files/{name}:
    put:
      operationId: writeRestoreChunk
      summary: Write bytes of a file on every replica
      parameters:
        - {name: id, in: path, required: true, schema: {type: string, format: uuid}, example: 6f1c0f0e-5d0b-4c53-9a57-3f1f2b7f8a11}
        - {name: group, in: path, required: true, schema: {type: string}, example: shard-0}
        - {name: name, in: path, required: true, schema: {type: string}, example: manifest}
        - {name: offset, in: query, description: In bytes., schema: {type: integer}}
      requestBody:
        content: {application/octet-stream: {schema: {type: string}, example: ""}}
      responses:
        "200": {description: "Has complete, which is false if files are missing.", content: {application/json: {schema: {type: object, additionalProperties: true}}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: completeRestoreFile
      summary: Verify and sync a file on every replica
      parameters:
        - {name: id, in: path, required: true, schema: {type: string, format: uuid}, example: 6f1c0f0e-5d0b-4c53-9a57-3f1f2b7f8a11}
        - {name: group, in: path, required: true, schema: {type: string}, example: shard-0}
        - {name: name, in: path, required: true, schema: {type: string}, example: manifest}
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, additionalProperties: true}, example: {length_bytes: 0, checksum: 0}}}
      responses:
        "200": {description: "Has complete, which is false if files are missing.", content: {application/json: {schema: {type: object, additionalProperties: true}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/admin/restores/{id}/groups/{group}:
    post:
      operationId: installRestoreGroup
      summary: Replace the state of a group with the uploaded files
      parameters:
        - {name: id, in: path, required: true, schema: {type: string, format: uuid}, example: 6f1c0f0e-5d0b-4c53-9a57-3f1f2b7f8a11}
        - {name: group, in: path, required: true, schema: {type: string}, example: shard-0}
      responses:
        "200": {description: "Has complete, which is false if files are missing.", content: {application/json: {schema: {type: object, additionalProperties: true}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/admin/restores/{id}/finish:
    post:
      operationId: finishRestore
      summary: Open the restored cluster to clients
      parameters:
        - {name: id, in: path, required: true, schema: {type: string, format: uuid}, example: 6f1c0f0e-5d0b-4c53-9a57-3f1f2b7f8a11}
      responses:
        "200": {description: "Has complete, which is false if files are missing.", content: {application/json: {schema: {type: object, additionalProperties: true}}}}
        default: {$ref: "#/components/responses/Problem"}

  /metrics:
    get:
      operationId: getMetrics
      summary: Get this broker's metrics
      security: [{metrics: []}, {consume: []}]
      responses:
        "200":
          description: The Prometheus text format.
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}

  /healthz:
    get:
      operationId: getHealth
      summary: Check that the process answers
      security: []
      responses:
        "200": {$ref: "#/components/responses/Health"}
        default: {$ref: "#/components/responses/Problem"}

  /readyz:
    get:
      operationId: getReadiness
      summary: Check that the broker has warmed up, its replicas are caught up, and messages can be scored
      security: []
      responses:
        "200": {$ref: "#/components/responses/Health"}
        "503": {$ref: "#/components/responses/RetryLater"}
        default: {$ref: "#/components/responses/Problem"}

components:
  securitySchemes:
    produce: {type: http, scheme: bearer}
    consume: {type: http, scheme: bearer}
    series: {type: http, scheme: bearer}
    metrics: {type: http, scheme: bearer}
    admin: {type: http, scheme: bearer}
    url: {type: apiKey, in: query, name: access_token, description: "A series, metrics or consume token, on any route that it permits."}

  responses:
    Agent:
      description: The agent after the request.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Agent"}
    UpgradeStatus:
      description: The versions of the cluster and its nodes.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/UpgradeStatus"}
    Accepted:
      description: Saved on two machines.
      content: {application/json: {schema: {$ref: "#/components/schemas/Accepted"}}}
    Settings:
      description: The settings in force.
      content: {application/json: {schema: {$ref: "#/components/schemas/Settings"}}}
    Layout:
      description: This broker's view of the cluster.
      content: {application/json: {schema: {$ref: "#/components/schemas/Layout"}}}
    Health:
      description: The check passed.
      content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}
    Problem:
      description: An error.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    RetryLater:
      description: A temporary error.
      headers:
        Retry-After: {required: true, description: Seconds., schema: {type: integer}}
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}

  schemas:
    Agent:
      type: object
      additionalProperties: false
      required: [id, slots, hot, warm, starting, draining]
      properties:
        id: {type: string}
        slots: {type: integer}
        hot: {type: integer, description: Includes the workers that are being suspended or terminated.}
        warm: {type: integer}
        starting: {type: integer, description: The workers that are being launched or resumed.}
        draining: {type: boolean}
        drain_refusal: {type: string, description: Why the controller has ended the latest drain.}
    VersionRange:
      type: object
      additionalProperties: false
      required: [min, max]
      properties:
        min: {type: integer}
        max: {type: integer}
    UpgradeStatus:
      type: object
      additionalProperties: false
      required: [cluster_version, target_version, obstacles, brokers, agents]
      properties:
        cluster_version: {type: integer, description: The version that every reachable broker writes.}
        target_version: {type: integer, description: The newest version that any node supports.}
        obstacles: {type: array, items: {type: string}, description: Why `target_version` cannot be finalized now.}
        brokers:
          type: array
          items:
            type: object
            description: A broker that does not answer has only its `id`.
            additionalProperties: false
            required: [id]
            properties:
              id: {type: integer}
              supported: {$ref: "#/components/schemas/VersionRange"}
              version:
                type: object
                additionalProperties: false
                required: [active, required]
                properties:
                  active: {type: integer}
                  required: {type: integer, description: It exceeds `active` only during a finalization.}
        agents:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [id, versions]
            properties:
              id: {type: string}
              versions:
                type: object
                additionalProperties: false
                required: [supported, worker_counts]
                properties:
                  supported: {$ref: "#/components/schemas/VersionRange"}
                  worker_counts: {type: object, additionalProperties: {type: integer}, description: By the newest version that the workers support.}
    Identifier:
      type: [string, number]
      description: >-
        A string in the output, so 9, 9.0, 0.9E1 and "9" are equal (an exponent beyond 64 stays as written). match and player are converted to Unicode
        NFC on every route. match must not be empty, and an empty player differs from an absent one.
    Tags:
      type: object
      description: A name has 1 to 64 bytes, and a value at most limits.max_identifier_size. In a request, a tag whose value is null is absent, and an array instead of this object is ignored.
      maxProperties: 8
      additionalProperties: {type: string}
    Message:
      type: object
      required: [match, text]
      properties:
        match: {$ref: "#/components/schemas/Identifier"}
        text: {type: string, description: May be empty.}
        player: {$ref: "#/components/schemas/Identifier"}
        id: {$ref: "#/components/schemas/Identifier"}
        lang: {$ref: "#/components/schemas/Identifier", description: "Such as pt-BR. It is passed to the scorer."}
        tags: {$ref: "#/components/schemas/Tags"}
        time_ms: {type: integer, format: int64}
    Event:
      type: object
      required: [match, event]
      properties:
        match: {$ref: "#/components/schemas/Identifier"}
        event: {type: string, description: A standard or configured event name., example: goal}
        player: {$ref: "#/components/schemas/Identifier"}
        id: {$ref: "#/components/schemas/Identifier"}
        time_ms: {type: integer, description: Unix time. An event older than autoscaler.max_lead raises no alert.}
        headstart_request_id: {type: integer, format: int64, description: A random number that makes a retry idempotent.}
    Accepted:
      type: object
      required: [accepted]
      properties:
        stale: {type: boolean, description: The event was too old to raise an alert.}
        accepted: {type: integer}
    ScoredMessage:
      type: object
      required: [shard, offset, match, text, key_sequence]
      properties:
        shard: {type: integer}
        offset: {type: integer}
        match: {type: string}
        player: {type: string}
        id: {type: string}
        time_ms: {type: integer}
        text: {type: string}
        score: {type: number, format: float, minimum: -1, maximum: 1}
        error: {type: string}
        unreadable: {type: boolean, description: "Present if the score is 0 because the scorer cannot read the text's language."}
        lost: {type: boolean, description: "Present if a recovery has lost the lane that stored the message. Only its match and player remain, and text is empty."}
        retrying: {type: boolean, description: "Present if the error is revocable, so that a correction may follow."}
        received_ms: {type: integer}
        model: {type: string, description: The scorer's name and version.}
        lang: {type: string}
        tags: {$ref: "#/components/schemas/Tags"}
        key_sequence: {type: integer}
        key_score: {type: number, minimum: -1, maximum: 1, description: Absent until the key has a score.}
      oneOf: [{required: [score]}, {required: [error]}]
    Correction:
      type: object
      required: [shard, offset, correction_id, corrected_ms, match, score, model, key_sequence]
      properties:
        shard: {type: integer}
        offset: {type: integer, description: That of the corrected record.}
        correction_id: {type: integer, description: "Ascends in each shard, with gaps."}
        corrected_ms: {type: integer}
        received_ms: {type: integer}
        match: {type: string}
        player: {type: string}
        id: {type: string}
        time_ms: {type: integer}
        lang: {type: string}
        tags: {$ref: "#/components/schemas/Tags"}
        text: {type: string, description: Absent once retention has removed the record.}
        score: {type: number, format: float, minimum: -1, maximum: 1}
        unreadable: {type: boolean, description: As in a record.}
        model: {type: string}
        key_sequence: {type: integer}
    SeriesRow:
      type: object
      required: [start_ms, count, positive_count, negative_count, error_count, unreadable_count]
      properties:
        start_ms: {type: integer}
        player: {type: string}
        tag: {type: string, description: "The value of the tag, in a series by tag. Beyond 64 values in a match, it is (other)."}
        count: {type: integer, description: "The records with a score, except the unreadable ones. It is 0 only with include_unscored."}
        mean_score: {type: number, minimum: -1, maximum: 1, description: Absent only if count is 0.}
        positive_count: {type: integer}
        negative_count: {type: integer}
        error_count: {type: integer, description: "The records with an error, whether or not a correction followed."}
        unreadable_count: {type: integer, description: The records in a language that the scorer cannot read.}
    LatestSums:
      type: object
      description: The counts are those of a SeriesRow.
      required: [match, start_ms, end_ms, count, positive_count, negative_count, error_count, unreadable_count, players, tags]
      properties:
        match: {type: string}
        start_ms: {type: integer}
        end_ms: {type: integer, description: The end of the last second that is final on every shard.}
        count: {type: integer}
        mean_score: {type: number, minimum: -1, maximum: 1, description: Absent only if count is 0.}
        positive_count: {type: integer}
        negative_count: {type: integer}
        error_count: {type: integer}
        unreadable_count: {type: integer}
        players: {type: object, description: By player., additionalProperties: {$ref: "#/components/schemas/LatestPart"}}
        omits_players: {type: boolean, description: "Present if players has only the busiest 1,000."}
        tags:
          type: object
          description: By the name of a tag, and then by its value.
          additionalProperties: {type: object, additionalProperties: {$ref: "#/components/schemas/LatestPart"}}
    LatestPart:
      type: object
      required: [count, positive_count, negative_count, error_count, unreadable_count]
      properties:
        count: {type: integer}
        mean_score: {type: number, minimum: -1, maximum: 1, description: Absent only if count is 0.}
        positive_count: {type: integer}
        negative_count: {type: integer}
        error_count: {type: integer}
        unreadable_count: {type: integer}
    MatchList:
      type: object
      required: [matches]
      properties:
        matches: {type: array, items: {type: object, required: [match], properties: {match: {type: string}}}}
        next: {type: string}
        incomplete: {type: boolean, description: Present if a shard has too many old matches to list them all.}
    MatchSummary:
      type: object
      required: [match, players]
      properties:
        next: {type: string}
        match: {type: string}
        players:
          type: array
          items:
            type: object
            required: [count]
            properties:
              player: {type: string}
              count: {type: integer}
              key_score: {type: number, minimum: -1, maximum: 1}
    Problem:
      type: object
      required: [title, status, detail]
      properties:
        title: {type: string}
        status: {type: integer}
        detail: {type: string}
        reason: {enum: [ceiling, quota, capacity, disk]}
        resource: {enum: [brokers, workers], description: "With the reason capacity, what lacks it."}
        retry_after_ms: {type: integer}
        refused_ms: {type: integer, description: "In a batch's 429, the Unix time at which its messages were first refused."}
        latest_sequence: {type: integer}
        lines: {type: array, items: {type: integer}, description: "The invalid lines that have this status, or all lines whose keys exceed limit, from 1."}
        rejected: {$ref: "#/components/schemas/Rejected"}
        limit: {type: string, description: "The storage setting that caused a 413 or 429, or limits.max_body_size."}
        shard: {type: integer}
        earliest_offset: {type: integer}
        resume_offset: {type: integer, description: The first offset of shard that a recovery or a restore has removed.}
        resume_from: {type: string, description: The value of from that skips no new record that is retained.}
    Rejected:
      type: array
      description: Every invalid line of a JSON body, of which it may have 10,000.
      items: {type: object, required: [line, detail], properties: {line: {type: integer, minimum: 1}, detail: {type: string}}}
    Health:
      type: object
      required: [status]
      properties:
        status: {enum: [ok, ready]}
    Status:
      type: object
      required: [time_ms, brokers, workers, policy, phase, ceiling, load, fleet, cost, matches, events, signal_records, parameters, shards, replicas_share_machine, readiness, warnings]
      properties:
        time_ms: {type: integer}
        tenant: {type: string, description: "The token's tenant. The status then has only its load, matches and events, and the other figures are zeros that mean nothing."}
        tenants: {type: array, description: Omitted without a tenants section., items: {$ref: "#/components/schemas/TenantStatus"}}
        age_ms: {type: integer, description: "Age of the controller's figures, normally under 250. If it is omitted, none has arrived and the zeros mean nothing."}
        controller:
          description: Omitted after 3 s of silence.
          type: object
          required: [broker_id, epoch]
          properties:
            broker_id: {type: integer}
            epoch: {type: integer}
            reconcile_ms: {type: integer, description: "From the election to the last agent's acknowledgement."}
            last_fan_out: {$ref: "#/components/schemas/FanOut"}
            largest_fan_out: {$ref: "#/components/schemas/FanOut"}
        brokers: {type: array, items: {$ref: "#/components/schemas/Broker"}}
        workers: {$ref: "#/components/schemas/Workers"}
        policy: {enum: [signal, feedback]}
        phase: {type: string, description: "quiet, alert, burst or decay."}
        ceiling: {type: number}
        load: {$ref: "#/components/schemas/Load"}
        fleet:
          type: object
          required: [agents, slots, worker_rate, reserve_complete, ceiling_reachable, cold_starts, resumes, failed_workers, rejected_commands, recent_launch_failures, tiers]
          properties:
            agents: {type: integer}
            slots: {type: integer}
            worker_rate: {type: number}
            reserve_capacity: {type: number, description: "The rate that is available without a cold start."}
            reserve_released: {type: boolean}
            reserve_complete: {type: boolean}
            ceiling_reachable: {type: boolean}
            zones:
              type: array
              description: Absent if no agent has a zone.
              items:
                type: object
                required: [agents, slots, hot, starting, warm, reserve_capacity]
                properties:
                  zone: {type: string, description: Absent for the agents that have none.}
                  agents: {type: integer}
                  slots: {type: integer}
                  hot: {type: integer}
                  starting: {type: integer}
                  warm: {type: integer}
                  reserve_capacity: {type: number}
            cold_starts: {type: integer}
            resumes: {type: integer}
            failed_workers: {type: integer}
            rejected_commands: {type: integer}
            recent_launch_failures: {type: integer, description: Launches and resumes that have failed since their agent's last successful one.}
            last_launch_error: {type: string}
            planned_peak: {type: number, description: The highest total rate for which the reserve is sized.}
            learned: {type: object, additionalProperties: {type: number}, description: "The values that the autoscaler has measured."}
            functions:
              type: object
              description: The function tier. Absent if it is not configured.
              required: [ready, starting, target, capacity, relied_capacity, start_ms, price, budget_used]
              properties:
                ready: {type: integer, description: The instances that answered when they were last counted.}
                starting: {type: integer}
                target: {type: integer}
                capacity: {type: number, description: The messages per second of the ready instances.}
                relied_capacity: {type: number, description: The most messages per second for which no machine is held.}
                start_ms: {type: integer, description: "The measured start time, or 0."}
                price: {type: number, description: The billed cores of an instance.}
                budget_used: {type: number, description: The last hour's cost as a share of functions.hourly_budget.}
                problem: {type: string, enum: [unavailable, failing_tasks, slow_starts, reclaims, budget]}
                last_error: {type: string}
            tiers:
              type: array
              description: The warm tiers, fastest first.
              items:
                type: object
                required: [name, price, warm, suspending, resuming]
                properties:
                  name: {type: string}
                  price: {type: number}
                  warm: {type: integer}
                  suspending: {type: integer}
                  resuming: {type: integer}
        cost:
          description: Core-seconds since the cluster was created, at the configured prices.
          type: object
          required: [core_seconds, hot, starting, warm, broker]
          properties:
            core_seconds: {type: number}
            hot: {type: number}
            starting: {type: number}
            warm: {type: number}
            broker: {type: number}
            functions: {type: number, description: "The calls or instances of the function tier. Absent if 0."}
            estimated: {type: number, description: "The part of core_seconds that was billed afterwards, for times in which no broker ran. Absent if 0."}
        matches: {type: array, items: {$ref: "#/components/schemas/MatchStatus"}, description: "Up to 16: the eight busiest, and then those with an alert. /v1/status/matches has all. Each signal fires at 1."}
        events: {type: array, items: {$ref: "#/components/schemas/Event"}, description: "The last 20 match events."}
        signal_records:
          type: array
          items:
            type: object
            required: [signal, hits, false_alarms, total_lead_ms]
            properties:
              signal: {type: string}
              hits: {type: integer}
              false_alarms: {type: integer}
              total_lead_ms: {type: integer}
        parameters:
          type: object
          required: [deadline_ms, cold_start_ms, resume_ms, prices, scorer]
          properties:
            deadline_ms: {type: integer}
            cold_start_ms: {type: integer}
            resume_ms: {type: integer}
            prices: {type: object, additionalProperties: {type: number}}
            scorer: {type: string}
            shadow: {type: boolean}
        shards:
          description: As the answering broker sees them.
          type: array
          items:
            type: object
            required: [id, replicas, backlog]
            properties:
              id: {type: integer}
              leader: {type: integer}
              replicas: {type: array, items: {type: integer}}
              backlog: {type: integer}
              late_messages: {type: integer, description: "Scored after the deadline since this leader's election."}
        replicas_share_machine: {type: boolean, description: "True with cluster.single_machine, as in local mode."}
        readiness:
          type: object
          required: [verdict, reasons]
          properties:
            verdict: {enum: [ready, idle, degraded, not_ready]}
            reasons:
              type: array
              items:
                type: object
                required: [code, message]
                properties:
                  code: {type: string}
                  message: {type: string}
        warnings: {type: array, items: {type: string}, description: "The messages of the readiness reasons."}
    Broker:
      type: object
      required: [id, url, healthy]
      properties:
        id: {type: integer}
        url: {type: string}
        pid: {type: integer}
        healthy: {type: boolean}
        zone: {type: string, description: Its node.zone.}
    Brokers:
      type: object
      required: [brokers]
      properties:
        brokers: {type: array, items: {$ref: "#/components/schemas/Broker"}}
    FanOut:
      type: object
      required: [agents, duration_ms]
      properties:
        agents: {type: integer}
        duration_ms: {type: integer, description: "From a decision of this epoch to its last acknowledgement. Agents that take over 10 s are left out."}
    Workers:
      description: hot includes draining workers, and starting includes resuming ones.
      type: object
      required: [hot, starting, warm]
      properties:
        hot: {type: integer}
        starting: {type: integer}
        warm: {type: integer}
    Load:
      type: object
      required: [offered_rate, admitted_rate, refused_rate, scored_rate, capacity, forecast, backlog]
      properties:
        offered_rate: {type: number, description: "First attempts."}
        admitted_rate: {type: number}
        refused_rate: {type: number, description: "Includes retries."}
        refused_rate_by_reason: {type: object, additionalProperties: {type: number}}
        short_resource: {enum: [brokers, workers], description: "What most refusals for capacity name; absent without any."}
        scored_rate: {type: number}
        capacity: {type: number, description: "Of the hot pool and the ready function instances."}
        forecast: {type: number, description: "The capacity that the policy aims for."}
        workers_without_alerts: {type: integer, description: "The running workers that the policy would need if no alert were open."}
        backlog: {type: integer}
        p99_ms: {type: number, description: "Of the worst shard, from admission to score. It excludes the time in producers and consumers."}
        failing_scorers: {type: integer}
        quarantined_texts: {type: integer}
        models: {type: object, additionalProperties: {type: integer}, description: "The number of hot workers that run each model."}
    MatchStatus:
      type: object
      required: [match, offered_rate, signals, alert]
      properties:
        match: {type: string}
        offered_rate: {type: number}
        signals: {type: object, additionalProperties: {type: number}}
        alert: {type: boolean}
        terms: {type: array, items: {type: string}, description: The terms of a text alert. The history omits them.}
    NotePage:
      type: object
      required: [notes, next, complete]
      properties:
        notes: {type: array, items: {type: object, required: [time_ms, broker_id, traffic, events, decisions], additionalProperties: true}}
        next: {type: integer}
        complete: {type: boolean}
    LatencyPage:
      type: object
      required: [rows, first_second, next_second]
      properties:
        rows: {type: array, items: {type: object, required: [second, match, count, counts_by_latency_ms], additionalProperties: true}}
        refusals: {type: array, description: The messages that got their first 429., items: {type: object, required: [second, match, reason, count], additionalProperties: true}}
        waits: {type: array, description: The intervals in which a producer was blocked or silent., items: {type: object, required: [second, interval], additionalProperties: true}}
        late_commits: {type: array, description: "Messages that earlier rows count as on time, but whose scores were committed after the deadline.", items: {type: object, required: [second, messages], additionalProperties: true}}
        first_second: {type: integer, description: "Rows before it have expired; 0 if none has."}
        next_second: {type: integer}
    History:
      type: object
      required: [samples]
      properties:
        samples:
          type: array
          items:
            type: object
            required: [time_ms, phase, ceiling, workers, load, core_seconds, matches]
            properties:
              time_ms: {type: integer}
              phase: {type: string}
              ceiling: {type: number}
              workers: {$ref: "#/components/schemas/Workers"}
              load: {$ref: "#/components/schemas/Load"}
              core_seconds: {type: number}
              cost: {type: object, additionalProperties: true}
              tiers: {type: array, items: {type: object, additionalProperties: true}}
              cold_starts: {type: integer}
              signal_records: {type: array, items: {type: object, additionalProperties: true}}
              problems: {type: array, items: {type: string}}
              tenants: {type: array, description: Those that are not idle., items: {$ref: "#/components/schemas/TenantStatus"}}
              matches: {type: array, items: {$ref: "#/components/schemas/MatchStatus"}}
    Decisions:
      type: object
      required: [decisions]
      properties:
        decisions:
          type: array
          items:
            type: object
            required: [epoch, index, time_ms, phase, actions, inputs, limits, reason]
            properties:
              epoch: {type: integer}
              index: {type: integer}
              time_ms: {type: integer}
              phase: {type: string}
              actions:
                type: object
                required: [launch, resume, suspend, terminate]
                properties:
                  launch: {type: integer}
                  resume: {type: integer}
                  suspend: {type: integer}
                  terminate: {type: integer}
              inputs: {type: object, additionalProperties: {type: number}}
              limits: {type: array, items: {type: string}}
              reason: {type: string}
              terms: {type: object, additionalProperties: {type: array, items: {type: string}}, description: The terms of the text alerts of up to five matches.}
    Settings:
      type: object
      required: [ceiling, fixtures]
      properties:
        ceiling: {type: number}
        retention_ms: {type: integer}
        calibration: {type: string}
        tenants: {$ref: "#/components/schemas/Tenants"}
        pin:
          type: object
          required: [workers, until]
          properties:
            workers: {type: integer}
            until: {type: string}
        fixtures:
          type: array
          items:
            type: object
            required: [match, kickoff, end]
            properties:
              match: {type: string}
              kickoff: {type: string}
              end: {type: string}
              expected_peak: {type: number}
    Tenants:
      type: object
      additionalProperties:
        type: object
        required: [match_prefix]
        properties:
          match_prefix: {type: string}
          ceiling: {type: number}
    TenantStatus:
      type: object
      required: [tenant, offered_rate, refused_rate, alert]
      properties:
        tenant: {type: string}
        ceiling: {type: number}
        offered_rate: {type: number, description: Includes retries.}
        refused_rate: {type: number}
        alert: {type: boolean}
    CeilingRequest:
      type: object
      required: [ceiling]
      properties:
        ceiling: {type: string}
    RetentionRequest:
      type: object
      required: [retention]
      properties:
        retention: {type: string}
    ScheduleRequest:
      type: object
      required: [fixtures]
      properties:
        fixtures:
          type: array
          items:
            type: object
            required: [match, kickoff]
            properties:
              match: {type: string}
              kickoff: {type: string}
              duration: {type: string}
              expected_peak: {type: string}
    PinRequest:
      type: object
      required: [workers, duration]
      properties:
        workers: {type: integer}
        duration: {type: string}
    BrokerRequest:
      type: object
      required: [host, port]
      properties:
        host: {type: string}
        port: {type: integer}
    MoveRequest:
      type: object
      required: [to]
      properties:
        to: {type: integer}
    RecoverRequest:
      type: object
      required: [accept_data_loss]
      properties:
        accept_data_loss: {type: boolean}
        accept_empty_groups:
          type: array
          items: {type: string}
          description: The groups, such as shard-1, that may lose all their data. If the recovery would leave another group empty, the request gets 400, whose detail names the groups, and nothing changes.
        lost_broker_ids:
          type: array
          items: {type: integer}
          description: >-
            The brokers to give up; by default those that are unreachable now. The answer is 503 while a group waits for any other,
            so a retry with the same list loses no more.
    Layout:
      type: object
      required: [brokers, groups]
      properties:
        brokers:
          type: array
          items:
            type: object
            required: [id, host, port, draining, reachable, stable_ms, accepts_leadership]
            properties:
              id: {type: integer}
              host: {type: string}
              port: {type: integer}
              machine_id: {type: string}
              zone: {type: string, description: "Its latest node.zone, also while it is unreachable."}
              configured_replicas: {type: integer, description: Its cluster.replicas.}
              draining: {type: boolean}
              reachable: {type: boolean}
              stable_ms: {type: integer}
              accepts_leadership: {type: boolean}
              lost_data_directories:
                type: array
                items: {type: string}
                description: The abandoned replicas on this broker that hold acknowledged entries which the cluster has lost.
              problem: {type: string}
        groups:
          type: array
          items:
            type: object
            required: [name, term, leader_age_ms, replicas]
            properties:
              name: {type: string}
              leader_id: {type: integer}
              term: {type: integer}
              leader_age_ms: {type: integer}
              incoming_id: {type: integer}
              sealed: {type: boolean, description: Whether the group is a lane that takes no new messages.}
              replicas:
                type: array
                items:
                  type: object
                  required: [broker_id, applied_index]
                  properties:
                    broker_id: {type: integer}
                    applied_index: {type: integer}
                    problem: {type: string}
    Progress:
      type: object
      required: [replica_moves, bytes_to_copy, leader_moves, lanes_to_add, lanes_to_seal, unsettled_groups, remaining_ms, waits_for_burst]
      properties:
        replica_moves: {type: integer}
        bytes_to_copy: {type: integer}
        leader_moves: {type: integer}
        lanes_to_add: {type: integer}
        lanes_to_seal: {type: integer}
        unsettled_groups: {type: integer, description: "The groups without a leader, or with a reachable replica that is behind."}
        remaining_ms: {type: integer, description: "An estimate, which excludes the wait for a burst and for the unsettled groups."}
        waits_for_burst: {type: boolean, description: Whether an expected burst may delay the next step.}
    Recovery:
      type: object
      required: [groups]
      properties:
        groups:
          type: array
          items:
            type: object
            required: [name, term, last_index, missing_ids]
            properties:
              name: {type: string}
              term: {type: integer}
              last_index: {type: integer, description: "-1 if the group continues empty, or if only its term rises."}
              missing_ids: {type: array, items: {type: integer}}
