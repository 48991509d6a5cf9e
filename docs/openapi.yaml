openapi: 3.1.0
info:
  title: labeljoin
  version: "1"
  description: |
    The HTTP API of a scorer. docs/api.md has the value rules and docs/semantics.md the meaning.
    Replies may gain fields. Every call below /v1/admin takes the query parameter deadline; see docs/commands.md.

    A body may have any Content-Type. A leap second counts as the millisecond before it, and replies use UTC. In a path or a query, + is a plus sign.
    1.0 and 1e3 are integers. Invalid UTF-8, a lone surrogate, a repeated field, and an aggregate's name in features get 400.
    A scorer that may have missed a change, as while no controller is up, answers 503 to an unknown feature, source, partition, window or token.

    Keep-alive, chunked bodies, Expect: 100-continue and pipelining work. Up to 1,024 pipelined scores of a connection run concurrently, and any other
    call runs alone. A client that shuts down its sending side still gets its replies; with TLS that needs version 1.3.

    A request gets 403 if its Origin or Sec-Fetch-Site names another origin. Without tokens, Host must be an IP address, localhost, a name without a dot,
    or the node's configured host, which stops DNS rebinding.

    | Limit | Value | Beyond it |
    |---|---|---|
    | JSON nesting; characters in a number | 16; 4,096 | 400 |
    | Request line; headers | 8 KiB; 16 KiB | 413 |
    | Time to send a request | 30 s, plus 3 s per MiB | 408 |
    | Time to send a gRPC message | 90 s | DEADLINE_EXCEEDED |
    | Time to leave a reply unread | 2 min | The connection is closed, or a gRPC call gets UNAVAILABLE |
    | Labels a second to a scorer that is scoring | 40,000, plus one per scored request | The reply is delayed by up to 5 s. Only one batch at a time may need longer; a second gets 503 |
    | The same to any scorer, while the join lags by over 20 cuts | Falls with the square of the lag, to 2,500 at 80 cuts | The same |
    | Records that await the log | 1/32 of the heap, at most 32 MiB | 503 |
    | Bodies and gRPC messages in progress | 1/16 of the heap, at least 20 MiB, for scoring, and as much for other calls | 503 |
    | Unread gRPC replies, except streamed reads | 1/32 of the heap, at least 16 MiB, and a quarter of that for one connection | Flow control, then UNAVAILABLE |
    | One id's records, labels and examples in a look-up | 40 MiB | 413; all are still kept and joined |
    | Concurrent look-ups of ids with over 256 KiB | 1 | 503 after 5 s |
    | Concurrent streamed reads | One per 16 MiB of heap, from 8 to 256. A read counts once more for every 128 string features | 503 after 5 s |
    | HTTP connections | One per 128 KiB of heap, from 1,024 to 32,768, and at most half of the file descriptor limit | The connection is closed |
    | gRPC connections | One per 2 MiB of heap, from 256 to 8,192, and at most an eighth of that limit | The connection is closed |
servers:
  - url: http://127.0.0.1:{port}
    variables: {port: {default: "7400"}}
security: [{token: []}, {}]
paths:
  /v1/score:
    post:
      operationId: score
      summary: Scores a payment and logs its record. Scope score.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/ScoreRequest"}}}}
      responses:
        "200": {description: The record is durable in two zones., content: {application/json: {schema: {$ref: "#/components/schemas/ScoreReply"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/labels:
    post:
      operationId: sendLabels
      summary: Stores a batch of labels whole, or refuses it whole. Scope label:SOURCE.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/LabelBatch"}}}}
      responses:
        "200":
          description: The batch is durable in two zones.
          content:
            application/json:
              schema: {type: object, required: [accepted_count], properties: {accepted_count: {type: integer}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/aliases:
    post:
      operationId: sendAliases
      summary: Ties other keys to request ids for good. Stores the batch whole, or refuses it whole. Scope alias.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/AliasBatch"}}}}
      responses:
        "200":
          description: The batch is durable in two zones. The count includes redelivered and conflicting aliases.
          content:
            application/json:
              schema: {type: object, required: [accepted_count], properties: {accepted_count: {type: integer}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/alias-conflicts:
    get:
      operationId: readAliasConflicts
      summary: Streams the aliases that were sent again with another request id, as of the newest joined cut. Scope read.
      responses:
        "200": {description: One conflict per line., content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/AliasConflict"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/flush:
    post:
      operationId: flush
      summary: Waits for a joined cut that holds all that was acknowledged before the call; 503 after 30 s. Scope read.
      responses:
        "200": {description: The cut., content: {application/json: {schema: {$ref: "#/components/schemas/Cut"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/cuts/{cut}:
    get:
      operationId: getCut
      summary: Returns a joined cut. Scope read.
      parameters:
        - {name: cut, in: path, required: true, schema: {type: integer, minimum: 0}, example: 3}
      responses:
        "200": {description: The cut., content: {application/json: {schema: {$ref: "#/components/schemas/Cut"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/predictions/{request_id}:
    get:
      operationId: getPrediction
      summary: Returns all that the newest joined cut holds about an id. Scope read.
      parameters:
        - {name: request_id, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}, example: pay-1}
      responses:
        "200":
          description: At least one list is not empty.
          content:
            application/json:
              schema:
                type: object
                required: [records, labels, examples]
                properties:
                  records: {type: array, items: {$ref: "#/components/schemas/Record"}}
                  labels: {type: array, items: {$ref: "#/components/schemas/LabelEvent"}}
                  examples: {type: array, items: {$ref: "#/components/schemas/Example"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/predictions/{request_id}/explanation:
    get:
      operationId: explainPrediction
      summary: Explains the score of the newest prediction's highest attempt. Scope read.
      parameters:
        - {name: request_id, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}, example: pay-1}
        - {name: attempt, in: query, description: Considers only the records of this attempt., schema: {type: integer, minimum: 0}, example: 0}
        - {name: event_time, in: query, description: Considers only the records of this time., schema: {$ref: "#/components/schemas/Time"}}
      responses:
        "200":
          description: base_logit and the contributions add up to the logit of score, within 1e-3.
          content:
            application/json:
              schema:
                type: object
                required: [event_time, attempt, model_version, score, base_logit, contributions]
                properties:
                  event_time: {$ref: "#/components/schemas/Time"}
                  attempt: {type: integer}
                  model_version: {type: integer}
                  score: {type: number}
                  base_logit: {type: number}
                  contributions:
                    type: object
                    description: Log-odds by the name of each feature that the version reads, in descending magnitude.
                    additionalProperties: {type: number}
        default: {$ref: "#/components/responses/Error"}
  /v1/examples:
    get:
      operationId: readExamples
      summary: Streams each example of a window as of a cut, once, in no particular order. Scope read.
      parameters:
        - {name: window, in: query, required: true, description: "newest gives each prediction once, with the longest window that has its example.", schema: {type: string}, example: 1h}
        - {name: cut, in: query, description: "Default: the newest joined cut.", schema: {type: integer, minimum: 0}, example: 3}
        - {name: from_time, in: query, description: Inclusive., schema: {$ref: "#/components/schemas/Time"}, example: "2026-01-01T00:00:00Z"}
        - {name: to_time, in: query, description: Exclusive., schema: {$ref: "#/components/schemas/Time"}, example: "2026-02-01T00:00:00Z"}
        - {name: shard, in: query, schema: {type: integer, minimum: 0}, example: 0}
        - {name: shard_count, in: query, schema: {type: integer, minimum: 1}, example: 4}
      responses:
        "200": {$ref: "#/components/responses/Examples"}
        default: {$ref: "#/components/responses/Error"}
  /v1/example-changes:
    get:
      operationId: readExampleChanges
      summary: Streams each example or revision emitted after one cut and up to another, in cut order. Scope read.
      parameters:
        - {name: after_cut, in: query, description: 410 if it is above 0 and has expired., schema: {type: integer, minimum: 0, default: 0}, example: 2}
        - {name: window, in: query, description: "Default: every window.", schema: {type: string}, example: 1h}
        - {name: cut, in: query, description: "Default: the newest joined cut.", schema: {type: integer, minimum: 0}, example: 3}
        - {name: shard, in: query, schema: {type: integer, minimum: 0}, example: 0}
        - {name: shard_count, in: query, schema: {type: integer, minimum: 1}, example: 4}
        - {name: include_deleted, in: query, description: Adds a line for each example that was erased., schema: {type: boolean, default: false}, example: true}
      responses:
        "200":
          description: One change per line. A failure part-way aborts the connection.
          headers:
            labeljoin-cut: {description: The cut that the stream reads., schema: {type: integer}}
          content: {application/x-ndjson: {schema: {oneOf: [{$ref: "#/components/schemas/Example"}, {$ref: "#/components/schemas/DeletedExample"}]}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/unmatched-labels:
    get:
      operationId: readUnmatchedLabels
      summary: Streams the label events that found no prediction within the retention. Scope read.
      responses:
        "200": {description: One event per line., content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/LabelEvent"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/held-labels:
    get:
      operationId: readHeldLabels
      summary: Streams the label events that wait for their prediction, as of the newest joined cut. Scope read.
      parameters:
        - {name: source, in: query, description: "Default: every source.", schema: {type: string}, example: issuer}
        - {name: flush, in: query, description: Flush first., schema: {type: boolean, default: false}, example: true}
      responses:
        "200": {description: One event per line., content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/LabelEvent"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/quality:
    get:
      operationId: getQuality
      summary: Estimates some models' precision, recall and calibration on the payments of a period. Scope read.
      parameters:
        - {name: from_time, in: query, description: "Inclusive. Default: 30 days before to_time.", schema: {$ref: "#/components/schemas/Time"}, example: "2026-01-01T00:00:00Z"}
        - {name: to_time, in: query, description: "Exclusive. Default: the present.", schema: {$ref: "#/components/schemas/Time"}, example: "2026-01-08T00:00:00Z"}
        - {name: model, in: query, description: "Up to 8 times: served, a version or a candidate.", schema: {type: string, default: served}, example: served}
        - {name: decline_rate, in: query, description: "Up to 32 times. Default: 0.001, 0.005, 0.01, 0.02 and 0.05.", schema: {type: number, exclusiveMinimum: 0, maximum: 1}, example: 0.01}
        - {name: by, in: query, description: "A feature, an aggregate or merchant_id. A float with over 16 values, or an int64 with over 256, is divided into deciles.", schema: {type: string}, example: merchant_id}
        - {name: amount_feature, in: query, description: The numeric feature that fraud_amount sums. A missing or negative value counts as 0., schema: {type: string}, example: amount}
      responses:
        "200":
          description: The report, as of the newest joined cut.
          content:
            application/json:
              schema:
                type: object
                required: [cut, from_time, to_time, label_time, payment_count, unmeasured_share, reported_fraud_count, explored_fraud_count, fraud_rate, models, notes]
                properties:
                  cut: {type: integer}
                  from_time: {$ref: "#/components/schemas/Time"}
                  to_time: {$ref: "#/components/schemas/Time"}
                  label_time: {$ref: "#/components/schemas/Time", description: Labels count up to this time.}
                  payment_count: {type: integer}
                  unmeasured_share: {type: [number, "null"], description: The share of the payments that the estimates leave out.}
                  reported_fraud_count: {type: integer, description: The sampled fraud labels behind the estimates.}
                  explored_fraud_count: {type: integer, description: Those of them that were explored.}
                  fraud_rate: {$ref: "#/components/schemas/Estimate"}
                  models: {type: array, items: {$ref: "#/components/schemas/ModelQuality"}}
                  segments:
                    type: array
                    description: Present with by. The 256 largest, in descending order.
                    items:
                      type: object
                      required: [value, payment_count, unmeasured_share, reported_fraud_count, explored_fraud_count, fraud_rate, models]
                      properties:
                        value: {type: [string, number, boolean, "null"]}
                        payment_count: {type: integer}
                        unmeasured_share: {type: number}
                        reported_fraud_count: {type: integer}
                        explored_fraud_count: {type: integer}
                        fraud_rate: {$ref: "#/components/schemas/Estimate"}
                        models: {type: array, items: {$ref: "#/components/schemas/ModelQuality"}}
                  notes:
                    type: array
                    description: Why estimates are null, and what limits the others. docs/quality.md has the actions.
                    items: {type: object, required: [code, message], properties: {code: {type: string}, message: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/feature-statistics:
    get:
      operationId: getFeatureStatistics
      summary: Returns each feature's missing share and drift among the payments of a period. Scope read.
      parameters:
        - {name: from_time, in: query, description: "Inclusive. Default: a day before to_time.", schema: {$ref: "#/components/schemas/Time"}, example: "2026-01-01T00:00:00Z"}
        - {name: to_time, in: query, description: "Exclusive. Default: the present.", schema: {$ref: "#/components/schemas/Time"}, example: "2026-01-02T00:00:00Z"}
      responses:
        "200":
          description: The statistics, as of the newest joined cut.
          content:
            application/json:
              schema:
                type: object
                required: [cut, payment_count, features]
                properties:
                  cut: {type: integer}
                  payment_count: {type: integer}
                  features:
                    type: object
                    additionalProperties:
                      type: object
                      required: [missing_share, drift]
                      properties:
                        missing_share: {type: [number, "null"]}
                        drift: {type: [number, "null"], description: "The population stability index against the week before, with missing as a bin."}
        default: {$ref: "#/components/responses/Error"}
  /v1/models:
    get:
      operationId: listModels
      summary: Returns the manifest of each later version, in order. Without a controller, 503 if the list may be incomplete. Scope read.
      parameters:
        - {name: after_version, in: query, schema: {type: integer, minimum: 0, default: 0}, example: 0}
        - {name: limit, in: query, schema: {type: integer, minimum: 0}, example: 100}
      responses:
        "200":
          description: The manifests.
          content:
            application/json:
              schema: {type: object, required: [models], properties: {models: {type: array, items: {$ref: "#/components/schemas/Manifest"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/models/{version}/artifact:
    get:
      operationId: getArtifact
      summary: Returns the bytes that the manifest's sha256 hashes. Scope read.
      parameters: [{$ref: "#/components/parameters/Version"}]
      responses:
        "200": {description: The artifact., content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/models/{version}/score:
    post:
      operationId: scoreWithVersion
      summary: Returns what a version served for these values. Logs nothing. Scope read.
      parameters: [{$ref: "#/components/parameters/Version"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [merchant_id]
              properties:
                merchant_id: {$ref: "#/components/schemas/Id"}
                features: {$ref: "#/components/schemas/Features"}
                derived_features: {$ref: "#/components/schemas/DerivedFeatures"}
              examples: [{merchant_id: m-1, features: {amount: 12.5}, derived_features: {merchant_volume: 3}}]
      responses:
        "200":
          description: The score.
          content: {application/json: {schema: {type: object, required: [score], properties: {score: {type: number}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: getStatus
      summary: Returns the newest joined cut and the state of the cluster. Scope read.
      parameters:
        - {name: allow_stale, in: query, description: "Return the cached view, not 503, if the newest joined cut is unknown.", schema: {type: boolean}, example: true}
      responses:
        "200": {description: The status., content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/traffic:
    get:
      operationId: getTraffic
      summary: Returns the scoring counters of each scorer that answers within 500 ms. Scope read.
      responses:
        "200": {description: The counters., content: {application/json: {schema: {$ref: "#/components/schemas/Traffic"}}}}
        default: {$ref: "#/components/responses/Error"}
  /:
    get:
      operationId: getStatusPage
      summary: Returns the status page, which holds no data.
      security: []
      responses:
        "200": {description: The page., content: {text/html: {}}}
  /model:
    get:
      operationId: getModelPage
      summary: Returns the model page, which holds no data.
      security: []
      responses:
        "200": {description: The page., content: {text/html: {}}}
  /assets/{file}:
    get:
      operationId: getStatusPageFile
      summary: Returns a static file of the status page.
      security: []
      parameters: [{name: file, in: path, required: true, schema: {type: string}, example: main.js}]
      responses:
        "200": {description: The file., content: {text/javascript: {}, text/css: {}, image/svg+xml: {}}}
        default: {$ref: "#/components/responses/Error"}
  /healthz:
    get:
      operationId: checkLiveness
      summary: Succeeds while the process runs. Served by every node.
      security: []
      responses:
        "200": {$ref: "#/components/responses/Ok"}
  /readyz:
    get:
      operationId: checkReadiness
      summary: Succeeds if the node can score within its latency bound. Served by every node.
      security: []
      responses:
        "200": {$ref: "#/components/responses/Ok"}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Returns the node's metrics. Served by every node. Those of fraud rates, scores and labels need the scope read.
      security: []
      responses:
        "200": {description: Prometheus text., content: {text/plain: {}}}
  /stalls:
    get:
      operationId: getStalls
      summary: Returns the node's last 4,096 stalls, and keeps its pause probe running for 30 s. Served by every node. Scope read.
      parameters: [{name: after_micros, in: query, description: Only stalls that ended after this wall time., schema: {type: integer, format: int64}, example: 0}]
      responses:
        "200":
          description: The stalls, oldest first. Times are the node's wall time.
          content:
            application/json:
              schema:
                type: object
                required: [now_micros, stalls]
                properties:
                  now_micros: {type: integer, format: int64}
                  stalls:
                    type: array
                    items:
                      type: object
                      required: [kind, thread, start_micros, end_micros]
                      properties:
                        kind: {type: string, enum: [collector, safepoint, descheduled, sync, busy_thread, steal, cpu_pressure, append]}
                        thread: {type: string, description: Empty unless one thread is the cause.}
                        start_micros: {type: integer, format: int64}
                        end_micros: {type: integer, format: int64}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/nodes/{id}/drain:
    post:
      operationId: drainNode
      summary: Makes a node hand over its work and data. Scope admin.
      parameters: [{$ref: "#/components/parameters/NodeId"}]
      responses: {"200": {$ref: "#/components/responses/Done"}, default: {$ref: "#/components/responses/Error"}}
  /v1/admin/nodes/{id}/cancel-drain:
    post:
      operationId: cancelDrain
      summary: Returns a draining node to service. Scope admin.
      parameters: [{$ref: "#/components/parameters/NodeId"}]
      responses: {"200": {$ref: "#/components/responses/Done"}, default: {$ref: "#/components/responses/Error"}}
  /v1/admin/nodes/{id}/confirm:
    post:
      operationId: confirmNode
      summary: States that a rebooted node's disks have not gone back. It needs no controller. Scope admin.
      parameters: [{$ref: "#/components/parameters/NodeId"}]
      responses: {"200": {$ref: "#/components/responses/Done"}, default: {$ref: "#/components/responses/Error"}}
  /v1/admin/nodes/{id}/remove:
    post:
      operationId: removeNode
      summary: Removes a node for good; 409 until its drain has finished. Scope admin.
      parameters: [{$ref: "#/components/parameters/NodeId"}]
      responses: {"200": {$ref: "#/components/responses/Done"}, default: {$ref: "#/components/responses/Error"}}
  /v1/admin/nodes/{id}/replace:
    post:
      operationId: replaceNode
      summary: Gives a node's id to another machine, for which `labeljoin nodes replace` then writes the identity. A repeated call changes nothing. 409 while the old machine may be needed. Scope admin.
      parameters: [{$ref: "#/components/parameters/NodeId"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [host]
              properties:
                host: {type: string}
                base_port: {type: integer, description: "Default: the node's."}
                cluster_id: {type: string, description: The call is refused by any other cluster.}
                generation: {type: integer, description: "That of the machine to retire, from 0. Required once a replacement has started at this address."}
      responses:
        "200":
          description: The content of the new machine's identity.json, which is confidential.
          content: {application/json: {schema: {type: object, required: [identity], properties: {identity: {type: string}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/clock/confirm:
    post:
      operationId: confirmClock
      summary: Lets a held cluster clock follow a forward step of the machines' clocks. Scope admin.
      responses:
        "200":
          description: Done.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/cold-storage:
    get:
      operationId: getColdStorage
      summary: The bucket that holds old predictions. Scope admin.
      responses:
        "200":
          description: The settings and sizes.
          content: {application/json: {schema: {$ref: "#/components/schemas/ColdStorage"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/cold-storage/enable:
    post:
      operationId: enableColdStorage
      summary: Turns cold storage on, or replaces its settings. Once the bucket holds data, only hot_period can change. Scope admin.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [url]
              additionalProperties: false
              properties:
                url: {type: string, example: "s3://payments/labeljoin"}
                endpoint: {type: string}
                region: {type: string}
                hot_period: {type: string, default: 2d}
      responses:
        "200":
          description: The settings and sizes.
          content: {application/json: {schema: {$ref: "#/components/schemas/ColdStorage"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/backup/{call}:
    post:
      operationId: callBackup
      summary: The calls of `labeljoin backup`. Their bodies are private to that command, and may change with a release. Scope admin.
      parameters:
        - {name: call, in: path, required: true, schema: {type: string, enum: [constants, update, snapshot, file]}}
      requestBody:
        required: true
        content: {application/cbor: {}}
      responses:
        "200":
          description: The call's result.
          content: {application/cbor: {}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/data-loss:
    post:
      operationId: declareDataLost
      summary: Gives up the data that has no reachable copy. Scope admin.
      responses:
        "200":
          description: A description of each loss.
          content: {application/json: {schema: {type: object, required: [losses], properties: {losses: {type: array, items: {type: string}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/quarantine/{entry}:
    post:
      operationId: quarantineEntry
      summary: Makes the join skip an entry on which every joiner fails. It cannot be undone. Scope admin.
      parameters: [{name: entry, in: path, required: true, schema: {type: string}, example: 812-00c0ffee00c0ffee}]
      responses:
        "200":
          description: All quarantined entries.
          content: {application/json: {schema: {type: object, required: [entries], properties: {entries: {type: array, items: {type: string}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/features:
    post:
      operationId: addFeature
      summary: Adds a feature, or restores a retired one. Scope admin.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Feature"}}}}
      responses: {"200": {$ref: "#/components/responses/Done"}, default: {$ref: "#/components/responses/Error"}}
  /v1/admin/features/{name}/retire:
    post:
      operationId: retireFeature
      summary: Trains a model without a feature, and makes it missing in new records once that serves. Scope admin.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}, example: country}
        - {name: immediately, in: query, description: "Drops it at once, although the serving model may read it.", schema: {type: boolean}, example: true}
      responses:
        "200":
          description: The feature is retired, or after 8 s still retiring.
          content: {application/json: {schema: {type: object, required: [retired], properties: {retired: {type: boolean}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/aggregates:
    post:
      operationId: addAggregate
      summary: Adds an aggregate, or restores a retired one. It is missing while its state is building. Scope admin.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name, key, function, window]
              properties: {name: {type: string}, key: {type: string}, function: {type: string}, feature: {type: string}, window: {type: string}}
              example: {name: merchant_count_1h, key: merchant_id, function: count, window: 1h}
      responses: {"200": {$ref: "#/components/responses/Done"}, default: {$ref: "#/components/responses/Error"}}
  /v1/admin/aggregates/{name}/retire:
    post:
      operationId: retireAggregate
      summary: Trains a model without an aggregate, and stops computing it once that serves. Scope admin.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}, example: merchant_count_1h}
        - {name: immediately, in: query, description: "Drops it at once, although the serving model may read it.", schema: {type: boolean}, example: true}
      responses:
        "200":
          description: The aggregate is retired, or after 8 s still retiring.
          content: {application/json: {schema: {type: object, required: [retired], properties: {retired: {type: boolean}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/policy:
    post:
      operationId: setPolicy
      summary: Replaces the policy. It needs exactly one of threshold and decline_rate. Scope admin.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Policy"}}}}
      responses: {"200": {$ref: "#/components/responses/Done"}, default: {$ref: "#/components/responses/Error"}}
  /v1/admin/policy/clear:
    post:
      operationId: clearPolicy
      summary: Ends the policy. Scope admin.
      responses: {"200": {$ref: "#/components/responses/Done"}, default: {$ref: "#/components/responses/Error"}}
  /v1/admin/upgrade/finalize:
    post:
      operationId: finalizeUpgrade
      summary: Turns on the formats of the release that every node runs. 409 names the nodes that run an earlier one or do not answer. Scope admin.
      responses:
        "200": {description: The version in use., content: {application/json: {schema: {type: object, required: [protocol_version], properties: {protocol_version: {type: integer}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/sources:
    post:
      operationId: addSource
      summary: Adds a label source. 409 if another source has its name. Scope admin.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties:
                name: {type: string}
                partitions: {type: integer, minimum: 1, maximum: 1024, default: 1}
                min_delay: {type: string, default: 0s}
                before: {type: string, description: The source directly above it in precedence. By default it has the highest.}
      responses: {"200": {$ref: "#/components/responses/Done"}, default: {$ref: "#/components/responses/Error"}}
  /v1/admin/windows:
    post:
      operationId: addWindow
      summary: Adds a window, shorter than the longest, for the predictions whose event_time is after this call. Scope admin.
      requestBody: {required: true, content: {application/json: {schema: {type: object, required: [window], properties: {window: {type: string, examples: [3d]}}}}}}
      responses: {"200": {$ref: "#/components/responses/Done"}, default: {$ref: "#/components/responses/Error"}}
  /v1/admin/retention:
    post:
      operationId: setRetention
      summary: Sets the retention. A shorter one deletes the older data, and a longer one restores none. Scope admin.
      requestBody: {required: true, content: {application/json: {schema: {type: object, required: [retention], properties: {retention: {type: string, examples: [365d]}}}}}}
      responses: {"200": {$ref: "#/components/responses/Done"}, default: {$ref: "#/components/responses/Error"}}
  /v1/admin/erasures:
    post:
      operationId: startErasure
      summary: Starts a job that erases the request ids, or each id of which a record has the value. It cannot be undone. Scope admin.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              oneOf:
                - {type: object, required: [feature, value], properties: {feature: {type: string}, value: {type: string, description: "As text, whatever the feature's type."}, reused_ids: {enum: [refuse, erase, keep], default: refuse, description: "What to do with an id that also has a prediction without the value."}, after_request_id: {type: string, description: "Selects the first 200,000 ids after this one; start with the empty string. Without it, a larger match is refused."}}}
                - {type: object, required: [request_ids], properties: {request_ids: {type: array, maxItems: 50000, items: {type: string}}}}
      responses: {"200": {$ref: "#/components/responses/ErasureJob"}, default: {$ref: "#/components/responses/Error"}}
  /v1/admin/erasures/{job_id}:
    get:
      operationId: getErasure
      summary: Shows a job, until 10 minutes after it has ended. Scope admin.
      parameters:
        - {name: job_id, in: path, required: true, schema: {type: integer}, example: 1}
        - {name: acknowledge, in: query, description: "The matched ids are saved. Otherwise later jobs for that value list them again, for up to the retention.", schema: {type: boolean}, example: true}
      responses: {"200": {$ref: "#/components/responses/ErasureJob"}, default: {$ref: "#/components/responses/Error"}}
  /v1/admin/sources/{name}/resize:
    post:
      operationId: resizeSource
      summary: Sets the number of a source's partitions, from the configured one up. Scope admin.
      parameters: [{name: name, in: path, required: true, schema: {type: string}, example: issuer}]
      requestBody: {required: true, content: {application/json: {schema: {type: object, required: [partitions], properties: {partitions: {type: integer, maximum: 1024}}}}}}
      responses: {"200": {$ref: "#/components/responses/Done"}, default: {$ref: "#/components/responses/Error"}}
  /v1/admin/declarations:
    get:
      operationId: listDeclarations
      summary: Lists the sources' declared calendars and coverage. Scope admin.
      responses: {"200": {$ref: "#/components/responses/Declarations"}, default: {$ref: "#/components/responses/Error"}}
  /v1/admin/sources/{name}/calendar:
    post:
      operationId: declareCalendar
      summary: Replaces the UTC days on which a source reports. An empty object removes the declaration. Scope admin.
      parameters: [{name: name, in: path, required: true, schema: {type: string}, example: issuer}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/ReportCalendar"}}}}
      responses: {"200": {$ref: "#/components/responses/Declarations"}, default: {$ref: "#/components/responses/Error"}}
  /v1/admin/sources/{name}/coverage:
    post:
      operationId: declareCoverage
      summary: Replaces the merchants whose fraud a source reports. An empty object removes the declaration. Scope admin.
      parameters: [{name: name, in: path, required: true, schema: {type: string}, example: issuer}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Coverage"}}}}
      responses: {"200": {$ref: "#/components/responses/Declarations"}, default: {$ref: "#/components/responses/Error"}}
  /v1/admin/sources/{name}/resume:
    post:
      operationId: resumeSource
      summary: Ends the hold that rejected messages or a restore put on a source's watermarks. Scope admin.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}, example: issuer}
        - {name: retire_topic, in: query, description: Only end the wait for this Kafka topic., schema: {type: string}, example: old-reports}
        - {name: accept_rejected, in: query, description: "Without it, a source that has both holds gets 409.", schema: {type: boolean}, example: true}
        - {name: rejected_count, in: query, description: "Gets 409 unless the source has had this many rejected messages.", schema: {type: integer}, example: 0}
      responses: {"200": {$ref: "#/components/responses/Done"}, default: {$ref: "#/components/responses/Error"}}
  /v1/admin/tokens:
    get:
      operationId: listTokens
      summary: Returns each token's name, scopes and SHA-256. Scope admin.
      responses:
        "200":
          description: The tokens.
          content:
            application/json:
              schema: {type: object, required: [tokens], properties: {tokens: {type: array, items: {type: object, required: [name, sha256, scopes], properties: {name: {type: string}, expires_at: {type: [string, "null"], format: date-time}, sha256: {type: string}, scopes: {type: array, items: {type: string}}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/tokens/{name}/add:
    post:
      operationId: addToken
      summary: Makes every node accept the token with this SHA-256. Scope admin.
      parameters: [{name: name, in: path, required: true, schema: {type: string}, example: gateway}]
      requestBody: {required: true, content: {application/json: {schema: {type: object, required: [sha256, scopes], properties: {expires_at: {type: string, format: date-time, description: "A wall time; default: never."}, sha256: {type: string}, scopes: {type: array, items: {type: string}}}}}}}
      responses: {"200": {$ref: "#/components/responses/Done"}, default: {$ref: "#/components/responses/Error"}}
  /v1/admin/tokens/{name}/revoke:
    post:
      operationId: revokeToken
      summary: Makes every node refuse a token. Scope admin.
      parameters: [{name: name, in: path, required: true, schema: {type: string}, example: gateway}]
      responses: {"200": {$ref: "#/components/responses/Done"}, default: {$ref: "#/components/responses/Error"}}
  /v1/admin/training/pause:
    post:
      operationId: pauseTraining
      summary: Stops training and publishing. Scope admin.
      responses: {"200": {$ref: "#/components/responses/PauseState"}, default: {$ref: "#/components/responses/Error"}}
  /v1/admin/training/resume:
    post:
      operationId: resumeTraining
      summary: Ends a pause. Without one, accepts the label feeds, unless their hold has lasted since a pause. Scope admin.
      parameters:
        - {name: accept_feeds, in: query, description: Accept the label feeds in either case., schema: {type: boolean}, example: true}
        - {name: cause, in: query, description: Whether the changed labels are right or wrong., schema: {type: string, enum: [real, fault]}, example: fault}
        - {name: source, in: query, description: The only source that cause concerns., schema: {type: string}, example: issuer}
        - {name: since, in: query, description: The first UTC day of a fault. It is at most 56 days ago., schema: {type: string, format: date}}
      responses: {"200": {$ref: "#/components/responses/PauseState"}, default: {$ref: "#/components/responses/Error"}}
  /v1/admin/models/import:
    post:
      operationId: importModel
      summary: Publishes an XGBoost JSON or LightGBM text model as a version and pins it, or stages it. Scope model.
      parameters:
        - {name: stage, in: query, description: Stores the model as the candidate of this name instead., schema: {type: string}}
        - {name: force, in: query, description: "Skips the check that gives 409 for a model that is plainly wrong, or whose new feature has too few payments for the decline rate.", schema: {type: boolean}}
      requestBody:
        required: true
        content: {application/octet-stream: {schema: {type: string, description: The file that save_model wrote.}}}
      responses:
        "200":
          description: The pinned version, or with stage the candidate.
          content:
            application/json:
              schema: {oneOf: [{$ref: "#/components/schemas/Manifest"}, {$ref: "#/components/schemas/Candidate"}]}
        default: {$ref: "#/components/responses/Error"}
  /v1/candidates:
    get:
      operationId: listCandidates
      summary: The staged models and the learner's newest, by name. Scope read.
      responses:
        "200":
          description: The candidates.
          content:
            application/json:
              schema:
                type: object
                required: [candidates]
                properties:
                  candidates: {type: array, items: {$ref: "#/components/schemas/Candidate"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/candidates/{name}/stage:
    post:
      operationId: stageLearner
      summary: Stages a copy of the candidate learner under this name. Scope model.
      parameters: [{name: name, in: path, required: true, schema: {type: string}}]
      responses:
        "200": {description: The copy., content: {application/json: {schema: {$ref: "#/components/schemas/Candidate"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/candidates/{name}/promote:
    post:
      operationId: promoteCandidate
      summary: Publishes a candidate as a version. A staged one is pinned, and learner ends any pin. Scope model.
      parameters:
        - {name: force, in: query, description: "Skips the check that gives 409 for a model that is plainly wrong, or whose new feature has too few payments for the decline rate.", schema: {type: boolean}}
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        "200": {description: The version., content: {application/json: {schema: {$ref: "#/components/schemas/Manifest"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/candidates/{name}/delete:
    post:
      operationId: deleteCandidate
      summary: Deletes a staged candidate. Scope model.
      parameters: [{name: name, in: path, required: true, schema: {type: string}}]
      responses:
        "200":
          description: Done.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/models/{version}/pin:
    post:
      operationId: pinModel
      summary: Keeps a model serving while training goes on, as a new version unless the newest has it. Scope admin.
      parameters: [{$ref: "#/components/parameters/Version"}]
      responses:
        "200": {description: The pinned version., content: {application/json: {schema: {$ref: "#/components/schemas/Manifest"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/models/unpin:
    post:
      operationId: unpinModel
      summary: Lets training publish versions again. Scope admin.
      responses:
        "200":
          description: Done.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/models/{version}/rollback:
    post:
      operationId: rollBack
      summary: Pauses training and publishes an earlier model as a new version. Scope admin.
      parameters: [{$ref: "#/components/parameters/Version"}]
      responses:
        "200": {description: The new version., content: {application/json: {schema: {$ref: "#/components/schemas/Manifest"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/models/{version}/reproduce:
    post:
      operationId: reproduce
      summary: Trains a version again from its cuts, which may take minutes. Changes nothing. Scope admin.
      parameters: [{$ref: "#/components/parameters/Version"}]
      responses:
        "200":
          description: The hashes are equal if the version was reproduced.
          content:
            application/json:
              schema:
                type: object
                required: [version, expected_sha256, actual_sha256, round_count]
                properties:
                  version: {type: integer}
                  expected_sha256: {type: string}
                  actual_sha256: {type: [string, "null"]}
                  round_count: {type: integer}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: Not needed by a cluster without TLS.}
  parameters:
    Version: {name: version, in: path, required: true, schema: {type: integer, minimum: 0}, example: 1}
    NodeId: {name: id, in: path, required: true, schema: {type: string}, example: n4}
  responses:
    Declarations:
      description: All declarations, by source.
      content:
        application/json:
          schema:
            type: object
            properties:
              calendars: {type: object, additionalProperties: {$ref: "#/components/schemas/ReportCalendar"}}
              coverages: {type: object, additionalProperties: {$ref: "#/components/schemas/Coverage"}}
    Error:
      description: After a 4xx nothing was stored. After a 503, send the request again, to any scorer.
      content:
        application/json:
          schema:
            type: object
            required: [error]
            properties:
              error: {type: object, required: [code, message], properties: {code: {type: string}, message: {type: string}, reason: {type: string, description: "Narrows the code, such as event_time_expired."}}}
    ErasureJob:
      description: The job's state.
      content:
        application/json:
          schema:
            type: object
            required: [job_id, state, message, matched_request_ids, reused_request_ids, unmatched_request_ids, next_after_request_id]
            properties:
              job_id: {type: integer}
              state: {enum: [running, done, refused]}
              message: {type: string, description: "Why the job was refused, or what it waits for."}
              matched_request_ids: {type: array, items: {type: string}, description: "The ids that the feature selected, once the job is done."}
              reused_request_ids: {type: array, items: {type: string}, description: "The ids that have a prediction with the value and one without."}
              unmatched_request_ids: {type: array, items: {type: string}, description: "Those of request_ids that had no prediction when they were first erased."}
              next_after_request_id: {type: [string, "null"], description: "The after_request_id of the next job, if further ids match."}
              lineage_id: {type: string, description: "The same in every cluster that is restored from this one."}
              expiry_time: {type: [string, "null"], format: date-time, description: "Earlier predictions have expired, so a feature may not have selected them."}
    Examples:
      description: One example per line. A failure part-way aborts the connection.
      headers:
        labeljoin-cut: {description: The cut that the stream reads., schema: {type: integer}}
      content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/Example"}}}
    Ok:
      description: The check passed.
      content: {application/json: {schema: {type: object, properties: {status: {const: ok}}}}}
    Done:
      description: The command is committed.
      content: {application/json: {schema: {type: object}}}
    PauseState:
      description: Whether training is now paused, and whether the call accepted the label feeds.
      content: {application/json: {schema: {type: object, required: [paused, feeds_accepted], properties: {paused: {type: boolean}, feeds_accepted: {type: boolean}}}}}
  schemas:
    Estimate:
      type: [object, "null"]
      description: A figure of the longest window's final labels, with its 95% interval. Null if the data cannot give it.
      required: [estimate, low, high]
      properties: {estimate: {type: number}, low: {type: number}, high: {type: number}}
    ModelQuality:
      type: object
      required: [model, mean_score, average_precision, log_loss, observed_over_expected, average_precision_gain, log_loss_gain, thresholds, calibration]
      properties:
        model: {type: string}
        mean_score: {type: [number, "null"]}
        average_precision: {$ref: "#/components/schemas/Estimate"}
        log_loss: {$ref: "#/components/schemas/Estimate"}
        observed_over_expected: {$ref: "#/components/schemas/Estimate", description: The fraud over the sum of the scores.}
        average_precision_gain: {$ref: "#/components/schemas/Estimate", description: "The difference from the first model on the same payments, positive if this one is better."}
        log_loss_gain: {$ref: "#/components/schemas/Estimate", description: "Likewise. Both gains are null while assumed delays supply over a third of the labels."}
        thresholds:
          type: array
          items:
            type: object
            required: [decline_rate, threshold, declined_share, precision, recall, fraud_amount]
            properties:
              decline_rate: {type: number}
              threshold: {type: [number, "null"], description: "That of the whole period, also in a segment."}
              declined_share: {type: [number, "null"]}
              precision: {$ref: "#/components/schemas/Estimate"}
              recall: {$ref: "#/components/schemas/Estimate"}
              fraud_amount: {$ref: "#/components/schemas/Estimate"}
        calibration:
          type: array
          items:
            type: object
            required: [mean_score, payment_count, fraud_rate]
            properties: {mean_score: {type: number}, payment_count: {type: integer}, fraud_rate: {$ref: "#/components/schemas/Estimate"}}
    ReportCalendar:
      type: object
      properties:
        weekdays: {type: array, description: Every day by default., items: {type: string, enum: [mon, tue, wed, thu, fri, sat, sun]}}
        holidays: {type: array, items: {type: string, format: date}}
    Coverage:
      type: object
      description: Merchant ids, in at most one of the lists.
      properties: {only: {type: array, items: {type: string}}, except: {type: array, items: {type: string}}}
    ColdStorage:
      type: object
      required: [enabled, local_bytes, cold_bytes]
      properties:
        enabled: {type: boolean}
        url: {type: string}
        endpoint: {type: [string, "null"]}
        region: {type: [string, "null"]}
        hot_period_millis: {type: integer}
        local_bytes: {type: integer, description: One copy of the join's files on the joiners' disks.}
        cold_bytes: {type: integer, description: The join's files in the bucket.}
    Id: {type: string, minLength: 1, maxLength: 128, description: 1 to 128 bytes of UTF-8.}
    Time: {type: string, format: date-time, description: Truncated to the millisecond.}
    OptionalTime: {type: [string, "null"], format: date-time}
    Count: {type: integer, minimum: 0, maximum: 2147483647, default: 0}
    Features:
      type: object
      description: Name to value. A feature that is absent or null is missing; replies omit it.
      additionalProperties: {type: [number, string, boolean, "null"]}
    DerivedFeatures: {type: object, description: The merchant features and the aggregates. Replies omit missing ones., additionalProperties: {type: [number, "null"]}}
    Aggregate:
      type: object
      required: [name, type, key, function, feature, window, window_ms, state]
      properties:
        name: {type: string}
        type: {enum: [float32, float64, int64]}
        key: {type: string, description: A feature or merchant_id.}
        function: {enum: [count, sum, mean, max, ratio_to_mean, distinct_count, fraud_count]}
        feature: {type: [string, "null"]}
        window: {type: string}
        window_ms: {type: integer}
        state: {enum: [building, active, retiring, retired], description: "While it is building, it is missing."}
    Traffic:
      type: object
      required: [scorer_count, latency_bounds_seconds, scorers]
      properties:
        scorer_count: {type: integer, description: Includes the scorers that did not answer.}
        latency_bounds_seconds: {type: array, items: {type: number}}
        scorers:
          type: array
          items:
            type: object
            required: [id, start_time, uptime_ms, score_count, refusal_count, latency_counts]
            additionalProperties: false
            properties:
              id: {type: string}
              start_time: {type: string, format: date-time, description: The wall time at which the counters were 0.}
              uptime_ms: {type: integer}
              score_count: {type: integer}
              refusal_count: {type: integer, description: Requests that the log did not confirm or that overload shed.}
              latency_counts: {type: array, items: {type: integer}, description: Log appends by upper bound. One further bucket has none.}
    Feature:
      type: object
      required: [name, type]
      properties:
        name: {type: string}
        type: {enum: [float32, float64, int64, bool, string]}
        retired: {type: boolean, readOnly: true}
        retiring: {type: boolean, readOnly: true, description: Whether it is served until a model without it is.}
        log_only: {type: boolean, default: false}
      examples: [{name: device_age, type: float32}]
    Policy:
      type: [object, "null"]
      properties:
        effective_from: {$ref: "#/components/schemas/Time", readOnly: true}
        threshold: {type: [number, "null"], format: float, minimum: 0, maximum: 1, description: "The lowest declined score. In the status it is the serving version's, or null if that has none."}
        decline_rate: {type: [number, "null"], exclusiveMinimum: 0, exclusiveMaximum: 1}
        explore: {type: [number, "null"], format: float, minimum: 0, maximum: 1, default: 0.05}
        explore_limit:
          type: [object, "null"]
          required: [feature, value]
          properties: {feature: {type: string}, value: {type: number}}
      examples: [{decline_rate: 0.02, explore_limit: {feature: amount, value: 500}}]
    ScoreRequest:
      type: object
      required: [request_id, event_time, merchant_id]
      properties:
        request_id: {$ref: "#/components/schemas/Id"}
        event_time: {$ref: "#/components/schemas/Time"}
        merchant_id: {$ref: "#/components/schemas/Id"}
        features: {$ref: "#/components/schemas/Features"}
        attempt: {$ref: "#/components/schemas/Count"}
        return_derived_features: {type: [boolean, "null"], default: false, description: Adds derived_features to the reply.}
        model_version:
          description: >-
            Scores an old request by this version, instead of the one that is effective at its event_time.
            400 for a request that is not old, 404 for an unknown version, and 410 for an expired one.
          $ref: "#/components/schemas/Count"
      examples:
        - {request_id: pay-1, event_time: "2026-01-01T00:00:00Z", merchant_id: m-1, features: {amount: 12.5, country: DE}}
    ScoreReply:
      type: object
      required: [request_id, score, model_version]
      properties:
        request_id: {$ref: "#/components/schemas/Id"}
        score: {type: number, format: float, description: The probability of label 1 in the longest window.}
        model_version: {type: integer}
        decision: {enum: [approve, decline], description: Present if a policy applies.}
        approve_probability: {type: number, format: float, description: Present with decision.}
        derived_features: {$ref: "#/components/schemas/DerivedFeatures"}
    AliasBatch:
      type: object
      anyOf: [{required: [aliases]}, {required: [watermark]}]
      properties:
        watermark:
          $ref: "#/components/schemas/OptionalTime"
          description: Every alias of the payments up to this event time has been acknowledged, or is in this batch.
        aliases:
          type: array
          maxItems: 50000
          items:
            type: object
            required: [alias, request_id]
            properties:
              alias: {$ref: "#/components/schemas/Id"}
              request_id: {$ref: "#/components/schemas/Id"}
      examples:
        - aliases: [{alias: ch_1, request_id: pay-1}]
    AliasConflict:
      type: object
      required: [alias, request_id, rejected_request_id, cut]
      properties:
        alias: {$ref: "#/components/schemas/Id"}
        request_id: {$ref: "#/components/schemas/Id", description: The id that the alias names.}
        rejected_request_id: {$ref: "#/components/schemas/Id"}
        cut: {type: integer, description: The cut that first held the rejected one.}
    Label:
      type: object
      required: [label_time, label]
      oneOf: [{required: [request_id]}, {required: [alias]}]
      properties:
        alias: {$ref: "#/components/schemas/Id"}
        request_id: {$ref: "#/components/schemas/Id"}
        label_time: {$ref: "#/components/schemas/Time"}
        label: {enum: [fraud, legit, declined, withdrawn]}
        revision: {$ref: "#/components/schemas/Count"}
        label_id: {$ref: "#/components/schemas/Id", description: "Such as a dispute's id. An event without one applies to every id of its source."}
        event_time: {$ref: "#/components/schemas/Time", description: "That of the prediction, which selects one use of a reused request id."}
        date_only: {type: boolean, description: "label_time is the start of a day, and dates no label in a window shorter than a day."}
    LabelBatch:
      type: object
      required: [source]
      properties:
        source: {type: string}
        partition: {$ref: "#/components/schemas/Count"}
        covers_other_partitions: {type: [boolean, "null"], description: "Whether the labels may belong to any partition of the source, as in a backfill."}
        labels: {type: array, maxItems: 50000, items: {$ref: "#/components/schemas/Label"}}
        watermark: {$ref: "#/components/schemas/OptionalTime"}
      examples:
        - source: issuer
          labels: [{request_id: pay-1, label_time: "2026-01-01T00:00:00Z", label: fraud}]
          watermark: "2026-01-01T00:00:00Z"
    LabelEvent:
      allOf: [{$ref: "#/components/schemas/Label"}]
      required: [revision, source]
      properties:
        source: {type: string}
        partition: {type: integer}
    Record:
      allOf: [{$ref: "#/components/schemas/ScoreReply"}]
      required: [event_time, merchant_id, attempt, features, derived_features]
      properties:
        event_time: {$ref: "#/components/schemas/Time"}
        merchant_id: {$ref: "#/components/schemas/Id"}
        attempt: {$ref: "#/components/schemas/Count"}
        features: {$ref: "#/components/schemas/Features"}
        derived_features: {$ref: "#/components/schemas/DerivedFeatures"}
    Example:
      allOf: [{$ref: "#/components/schemas/Record"}]
      description: "Its key is (request_id, event_time, window), and its event_time is the prediction's."
      required: [window, label, label_source, weight, revision, cut]
      properties:
        window: {type: string}
        label: {enum: [0, 1]}
        label_source: {type: [string, "null"], description: Null if no label applies.}
        weight: {enum: [0, 1], description: 0 if the label that applies is declined.}
        revision: {type: integer, minimum: 1}
        cut: {type: integer, description: Where this revision was emitted.}
        exposure: {type: number, description: "Only for the window newest. The estimated share of the longest window's fraud labels that this example's window has."}
    DeletedExample:
      type: object
      required: [request_id, event_time, window, cut, deleted]
      properties:
        request_id: {type: string}
        event_time: {$ref: "#/components/schemas/Time"}
        window: {type: string}
        cut: {type: integer, description: The cut that erased it.}
        deleted: {const: true}
    Cut:
      type: object
      required: [cut, time, windows, sources]
      properties:
        cut: {type: [integer, "null"], description: Null only in a stale status.}
        time: {$ref: "#/components/schemas/OptionalTime"}
        expiry_time: {$ref: "#/components/schemas/OptionalTime", description: "Predictions with an earlier event time have expired. Absent in cut 0, and in cuts before release 0.4."}
        config_version: {type: integer, description: "The number of changes of the sources, the windows and the retention. Absent while it is 0. The status has the newest."}
        windows:
          type: object
          additionalProperties:
            type: object
            required: [frontier, completeness, length_ms]
            properties:
              frontier: {$ref: "#/components/schemas/OptionalTime"}
              completeness: {type: number}
              length_ms: {type: integer}
              start_time: {$ref: "#/components/schemas/OptionalTime", description: Present if the window was added. Only later event times have its examples.}
        sources:
          type: object
          additionalProperties:
            type: object
            required: [watermarks, partitions, min_delay_ms]
            properties:
              watermarks: {type: array, items: {$ref: "#/components/schemas/OptionalTime"}}
              own_watermarks:
                description: Present if added partitions share feeds, whose lowest watermarks `watermarks` then repeats.
                type: array
                items: {$ref: "#/components/schemas/OptionalTime"}
              partitions: {type: integer}
              min_delay_ms: {type: integer}
              rejected_count: {type: integer, description: "Messages that connectors had rejected by this cut, if any."}
        alias_watermark: {$ref: "#/components/schemas/Time", description: Absent before the first one.}
    Candidate:
      type: object
      required: [name, sha256, cut, notes]
      properties:
        name: {type: string}
        sha256: {type: string, description: The hash of its artifact.}
        cut: {type: integer, format: int64, description: The last cut that it was trained on; 0 for an imported model.}
        notes: {type: object, additionalProperties: {type: string}}
    Manifest:
      type: object
      description: "It never changes. Versions rise by one, except that a restore skips numbers. An imported model has cut 0."
      required: [version, parent_version, cut, effective_from, sha256, completeness_threshold, windows, notes]
      properties:
        version: {type: integer}
        parent_version: {type: integer}
        cut: {type: integer}
        effective_from: {$ref: "#/components/schemas/Time"}
        sha256: {type: string}
        completeness_threshold: {type: number}
        windows:
          type: object
          additionalProperties:
            type: object
            required: [frontier, completeness, example_count, positive_count]
            properties:
              frontier: {$ref: "#/components/schemas/OptionalTime"}
              completeness: {type: number}
              example_count: {type: integer, description: "As of cut, counted since the cluster's start."}
              positive_count: {type: integer}
        threshold: {type: [number, "null"], format: float, description: Present if the policy had a decline rate when the version was published.}
        notes: {type: object, additionalProperties: {type: string}}
    Status:
      allOf: [{$ref: "#/components/schemas/Cut"}]
      required: [stale, now, speed, model_version, trainer_node, held_label_count, under_replicated_count, nodes]
      properties:
        stale: {type: boolean, description: "The controller did not answer, so this is the scorer's cached view."}
        now: {$ref: "#/components/schemas/Time", description: "The cluster clock. A scorer whose clock is unconfirmed answers 503, unless allow_stale is set."}
        speed: {type: number}
        model_version: {type: integer, description: "The version that this scorer serves."}
        trainer_node: {type: [string, "null"]}
        held_label_count: {type: integer, description: "Distinct label events that wait for their prediction."}
        source_states:
          type: object
          additionalProperties:
            type: object
            required: [partitions, rejected_count, watermarks_held]
            properties:
              partitions: {type: integer}
              rejected_count: {type: integer, description: Messages that connectors could not deliver.}
              watermarks_held: {type: boolean}
              held_partitions:
                description: The first rejected message of each. A hold from before release 0.4 has no topic and offset.
                type: array
                items:
                  type: object
                  required: [partition]
                  properties: {partition: {type: integer}, topic: {type: string}, offset: {type: integer}}
              blocking_partitions: {type: array, items: {type: integer}, description: "Those whose watermarks hold back a window, slowest first."}
              uses_aliases: {type: boolean, description: Whether the alias watermark limits its windows.}
              awaits_resend: {type: boolean, description: "Present after a restore, until the source is resumed. No watermark is applied meanwhile."}
        under_replicated_count: {type: integer, description: "Streams, partitions and files with too few copies. At least 1 without a report from a controller."}
        pending_count: {type: integer, description: "Live predictions."}
        join_disk_bytes: {type: integer, description: "The size of one copy of the join's checkpoints."}
        checkpointed_cut: {type: integer}
        wait_reasons: {type: array, items: {type: string}, description: "One sentence for each thing that progress waits for."}
        wait_reason_codes:
          description: A permanent code for each of `wait_reasons`, such as `node_down`. The texts may change.
          type: array
          items: {type: string}
        stages:
          description: "For scoring, join and training."
          type: object
          additionalProperties:
            type: object
            properties:
              state: {enum: [running, waiting, stopped]}
              detail: {type: string}
        training_paused: {type: boolean}
        pinned_version: {type: [integer, "null"]}
        trained_cut: {type: integer}
        refusal_reason: {type: [string, "null"], description: "Why the newest round's model was not published."}
        training_warnings: {type: array, items: {type: string}, description: "Why the served fraud rate may be wrong: a code and its evidence. See docs/gate.md."}
        training_suggestions: {type: array, items: {type: string}, description: "calendar_undeclared or coverage_undeclared, where the labels point to a declaration."}
        fraud_rate_nowcast:
          description: "The approved payments' fraud rate by the label counts, or null with too few. prior_share is the part that rests on training.delay_prior."
          type: [object, "null"]
          properties: {estimate: {type: number}, low: {type: number}, high: {type: number}, prior_share: {type: number}}
        match_rates: {type: object, additionalProperties: {type: [number, "null"]}, description: "By source, the share of its label events that found their payment, over its newest days that have 100 events."}
        predicted_fraud_rate: {type: [number, "null"], description: "The mean of all scorers' scores of about the last hour, or of the last 2,000 if that is more."}
        observed_fraud_rate: {type: [number, "null"], description: "The recent rate by labels, corrected for their delay, with the learner's estimate for declined payments."}
        policy: {$ref: "#/components/schemas/Policy"}
        protocol_version: {type: integer, description: "That of the messages between nodes and of the stored formats, which `upgrade finalize` raises."}
        retention_ms: {type: integer}
        dedupe_window_ms: {type: integer}
        training_interval_ms: {type: integer}
        completeness_threshold: {type: number}
        features: {type: array, items: {$ref: "#/components/schemas/Feature"}}
        aggregates: {type: array, items: {$ref: "#/components/schemas/Aggregate"}}
        aggregate_missing_share: {type: number, description: "Of the last 30 to 60 s of reads of aggregates, those that two copies did not answer."}
        aggregate_copies:
          type: array
          items:
            type: object
            required: [slot, key_share, node, state, lag_cuts]
            properties:
              slot: {type: string}
              key_share: {type: number}
              node: {type: string}
              state: {enum: [in_sync, catching_up, building, down]}
              lag_cuts: {type: integer, description: The joined cuts that the copy has not reported as applied.}
        nodes:
          type: array
          items:
            type: object
            required: [id, zone, roles, state, http_url, grpc_address]
            properties:
              id: {type: string}
              zone: {type: string}
              roles: {type: array, items: {enum: [scorer, joiner, trainer, coordinator]}}
              state: {enum: [up, draining, down]}
              replica_groups: {type: array, items: {type: integer}, description: A scorer scores while another member of one of its groups is up.}
              http_url: {type: string}
              grpc_address: {type: [string, "null"]}
