openapi: 3.1.0
info:
  title: Tenure
  version: "1"
  description: Calls to named objects. api.md describes the same, and the WebSocket protocol.
  license: {name: Apache-2.0, identifier: Apache-2.0}
servers:
  - url: http://127.0.0.1:7400
security:
  - {}
  - bearer: []
paths:
  /v1/objects/{type}/{name}/{method}:
    parameters:
      - $ref: "#/components/parameters/Type"
      - $ref: "#/components/parameters/Name"
      - {name: method, in: path, required: true, schema: {type: string}}
      - name: Tenure-Read
        in: header
        description: With "quorum", a read is confirmed by storage instead of by the lease.
        schema: {enum: [lease, quorum]}
      - name: Tenure-Nulls
        in: header
        description: The names of the arguments that are null, beside those in the query.
        schema: { type: string }
      - name: Tenure-Strings
        in: header
        description: The names of the arguments in the query that are strings, with commas between.
        schema: {type: string, maxLength: 512}
      - name: Tenure-Path
        in: header
        description: The path as the client sent it, from /v1 on. The request is refused if a proxy has changed its meaning.
        schema: {type: string}
    post:
      summary: Call a method
      parameters:
        - name: Idempotency-Key
          in: header
          description: Scoped to the object. A repeat gets the first result. Best a UUIDv7. Quotes around it and the case of a UUID make no difference.
          schema: {type: string, pattern: "^[!-~]{1,128}$"}
        - name: Tenure-Home
          in: header
          description: The region for a new object; by default, the edge's own.
          schema: {type: string}
        - name: Tenure-Body
          in: header
          description: The body is the bytes of the argument with this name, and the others are in the query.
          schema: {type: string}
      requestBody:
        description: The named arguments, at most 1 MiB.
        content:
          application/json: {schema: {type: object}}
          application/octet-stream: {}
      responses:
        "200": {$ref: "#/components/responses/Result"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      summary: Call a read-only method
      parameters:
        - {name: arguments, in: query, style: form, explode: true, schema: {type: object}}
      responses:
        "200": {$ref: "#/components/responses/Result"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/objects/{type}/{name}:
    get:
      summary: Open a WebSocket, for the object's events and for calls
      parameters:
        - $ref: "#/components/parameters/Type"
        - $ref: "#/components/parameters/Name"
        - {name: after, in: query, schema: {type: integer, minimum: 0}}
        - {name: generation, in: query, schema: {type: integer, minimum: 0}, description: "From the hello that preceded that event, or 0 if it had none."}
        - {name: presence, in: query, allowEmptyValue: true, schema: {type: boolean}}
      responses:
        "101": {description: Upgraded.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/raw/{type}/{name}:
    get:
      summary: Open a WebSocket that carries the object's own protocol. A further path may follow
      parameters:
        - $ref: "#/components/parameters/Type"
        - $ref: "#/components/parameters/Name"
      responses:
        "101": {description: Upgraded.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/http/{type}/{name}/{path}:
    description: Any request, for the object's own HTTP handler. See http.md.
    parameters:
      - $ref: "#/components/parameters/Type"
      - $ref: "#/components/parameters/Name"
      - {name: path, in: path, required: true, description: It may have slashes., schema: {type: string}}
    get:
      summary: Read through the object's HTTP handler
      responses:
        2XX: {$ref: "#/components/responses/Handled"}
        default: {$ref: "#/components/responses/Handled"}
    post:
      summary: Write through the object's HTTP handler. PUT, PATCH, DELETE and other methods work alike
      parameters:
        - {name: Idempotency-Key, in: header, schema: {type: string}}
      requestBody:
        description: At most 1 MiB.
        content:
          "*/*": {}
      responses:
        2XX: {$ref: "#/components/responses/Handled"}
        default: {$ref: "#/components/responses/Handled"}
  /v1/names:
    post:
      summary: Generate a name that nobody has used, and that needs no record in the directory
      parameters:
        - name: Tenure-Home
          in: header
          description: The region where its object will live; by default, the edge's own.
          schema: {type: string}
        - {name: jurisdiction, in: query, schema: {type: string}, description: "The name then has this jurisdiction's prefix, and its object lives in the nearest of its regions."}
      responses:
        "200":
          description: The name. Any text may be put in front of it.
          content:
            application/json:
              schema: {type: object, required: [name], properties: {name: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/generation:
    get:
      summary: Say which history the cluster's event numbers belong to
      responses:
        "200":
          description: It is 0 unless the cluster was restored from a backup.
          content:
            application/json:
              schema: {type: object, required: [generation], properties: {generation: {type: integer}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/openapi.json:
    get:
      summary: Describe the deployed types, with a path for each method
      responses:
        "200": {description: An OpenAPI document.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/yjs/{type}/{name}:
    get:
      summary: Open a WebSocket that speaks the y-websocket protocol, to an object that is a YjsRoom
      parameters:
        - $ref: "#/components/parameters/Type"
        - $ref: "#/components/parameters/Name"
      responses:
        "101": {description: Upgraded.}
        default: {$ref: "#/components/responses/Problem"}
  /yjs/{room}:
    get:
      summary: Open a WebSocket that speaks the y-websocket protocol
      parameters:
        - {name: room, in: path, required: true, schema: {type: string}}
      responses:
        "101": {description: Upgraded.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/objects/{type}:
    get:
      summary: List the objects of a type, in the order of their names' UTF-8 bytes
      parameters:
        - $ref: "#/components/parameters/Type"
        - {name: prefix, in: query, schema: {type: string}}
        - {name: after, in: query, schema: {type: string}, description: The previous page's next.}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                properties:
                  names: {type: array, items: {type: string}}
                  next: {type: [string, "null"], description: Null on the last page.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/objects/{type}/{name}:
    delete:
      summary: Delete an object's state, alarms and events
      parameters:
        - $ref: "#/components/parameters/Type"
        - $ref: "#/components/parameters/Name"
        - {name: Idempotency-Key, in: header, schema: {type: string}}
      responses:
        "200": {description: It is deleted. Its epoch and event numbers go on from where they were.}
        default: {$ref: "#/components/responses/Problem"}
    get:
      summary: Say where an object is, without activating it
      parameters:
        - $ref: "#/components/parameters/Type"
        - $ref: "#/components/parameters/Name"
      responses:
        "200":
          description: Nulls and epoch 0 for a name that was never written.
          content:
            application/json:
              schema:
                type: object
                properties:
                  owner: {type: [string, "null"]}
                  epoch: {type: integer}
                  home: {type: [string, "null"]}
                  shard: {type: [integer, "null"]}
                  harm:
                    description: Null unless one of its turns has run out of time or memory.
                    type: [object, "null"]
                    properties:
                      strikes: {type: integer}
                      reason: {type: string}
                      quarantineSeconds: {type: integer}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/objects/{type}/{name}/state:
    get:
      summary: Show what an object has stored, without activating it. A read-only admin token may not
      parameters:
        - $ref: "#/components/parameters/Type"
        - $ref: "#/components/parameters/Name"
        - {name: field, in: query, description: Only this field., schema: {type: string}}
        - {name: key, in: query, description: "With a field: only this key of a map, or index of a log.", schema: {type: string}}
        - {name: copy, in: query, description: Show the second copy that this shard keeps instead., schema: {type: integer, minimum: 1}}
        - {name: database, in: query, description: "With a copy: give its SQLite file instead. It is `all`, or the number of a part of 16 MiB, from 1.", schema: {type: string}}
        - {name: from, in: query, description: The "next" of the page before., schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
      responses:
        "200":
          description: Committed entries only. There are none for a name that was never written.
          content:
            application/octet-stream:
              schema: {type: string, format: binary}
            application/json:
              schema:
                type: object
                properties:
                  entries:
                    type: array
                    items:
                      type: object
                      properties:
                        kind: {enum: [cell, map, log, alarms, sql, other]}
                        field: {type: string}
                        key: {type: [string, "null"], description: A map's key or a log's index.}
                        value: {type: string, description: "Text for people, cut short after 2,000 characters."}
                  next: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/objects/{type}/{name}/log:
    get:
      summary: Show what an object's code has lately logged, on any host. A read-only admin token may not
      parameters:
        - $ref: "#/components/parameters/Type"
        - $ref: "#/components/parameters/Name"
        - {name: after, in: query, description: The "next" of the page before., schema: {type: string}}
      responses:
        "200":
          description: Lines in the order of their hosts' clocks.
          content:
            application/json:
              schema:
                type: object
                properties:
                  lines:
                    type: array
                    items:
                      type: object
                      properties: {time: {type: string, format: date-time}, node: {type: string}, method: {type: string}, text: {type: string}}
                  next: {type: string}
                  more: {type: boolean, description: Whether later lines are there already.}
                  dropped: {type: boolean, description: "Whether a host has had to drop lines, perhaps this object's, since the page before."}
                  silentHosts: {type: array, items: {type: string}, description: Hosts that have not answered.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/objects/{type}/{name}/sql:
    get:
      summary: Run a read-only statement in an object's database. A read-only admin token may not
      parameters:
        - $ref: "#/components/parameters/Type"
        - $ref: "#/components/parameters/Name"
        - {name: q, in: query, required: true, description: One statement., schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
      responses:
        "200":
          description: The statement's first rows.
          content:
            application/json:
              schema:
                type: object
                properties:
                  columns: {type: array, items: {type: string}}
                  rows: {type: array, items: {type: array}, description: "A blob is an object with the member `base64`."}
                  more: {type: boolean, description: Whether there are more rows than the limit.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/objects/{type}/{name}/quarantine:
    delete:
      summary: End an object's quarantine, and forget its strikes
      parameters:
        - $ref: "#/components/parameters/Type"
        - $ref: "#/components/parameters/Name"
        - {name: Idempotency-Key, in: header, schema: {type: string}}
      responses:
        "200": {description: Its methods run again.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/dead-letters:
    get:
      summary: List the objects that have dead letters
      parameters:
        - {name: after, in: query, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000}}
      responses:
        "200": {description: "`objects` has them as type/name, and `next` is the `after` of the next page or null."}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/objects/{type}/{name}/dead-letters:
    get:
      summary: List the dead letters that an object has sent
      parameters:
        - $ref: "#/components/parameters/Type"
        - $ref: "#/components/parameters/Name"
        - {name: after, in: query, schema: {type: integer}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000}}
      responses:
        "200": {description: "It has `letters`, `next`, `count`, `lastId` and `full`."}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/objects/{type}/{name}/dead-letters/{ids}:
    delete:
      summary: Discard dead letters
      parameters:
        - $ref: "#/components/parameters/Type"
        - $ref: "#/components/parameters/Name"
        - {name: ids, in: path, required: true, schema: {type: string}, example: 1-250}
      responses:
        "200": {description: "Unless `rest` is null, repeat the request with those ids."}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/objects/{type}/{name}/dead-letters/{ids}/resend:
    post:
      summary: Resend dead letters, as new messages. It is safe to repeat
      parameters:
        - $ref: "#/components/parameters/Type"
        - $ref: "#/components/parameters/Name"
        - {name: ids, in: path, required: true, schema: {type: string}, example: 1-250}
      responses:
        "200": {description: "Unless `rest` is null, repeat the request with those ids."}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/objects/{type}/{name}/move:
    post:
      summary: Move an object to another region
      parameters:
        - $ref: "#/components/parameters/Type"
        - $ref: "#/components/parameters/Name"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [home]
              properties:
                home: {type: string}
      responses:
        "200": {description: It lives in that region. The request is safe to repeat.}
        "429":
          $ref: "#/components/responses/Problem"
          description: The object writes faster than it can be copied, and stays where it is.
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/objects/{type}/{name}/follow:
    post:
      summary: Let an object's home follow its callers
      parameters:
        - $ref: "#/components/parameters/Type"
        - $ref: "#/components/parameters/Name"
      responses:
        "200": {description: It may follow them until an operator moves it. The request is safe to repeat.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/objects/{type}/{name}/discard:
    post:
      summary: Erase a second copy of an object. A read-only admin token may not
      parameters:
        - $ref: "#/components/parameters/Type"
        - $ref: "#/components/parameters/Name"
        - {name: copy, in: query, required: true, description: The shard that keeps the copy., schema: {type: integer, minimum: 1}}
      responses:
        "200": {description: The copy is gone. The object itself is unchanged.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/shards:
    get:
      summary: List the shards and the directory's partitions
      responses:
        "200":
          description: The leader is null while no replica claims to be it.
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  properties:
                    id: {type: integer}
                    kind: {enum: [shard, partition]}
                    home: {type: string}
                    leader: {type: [string, "null"]}
                    replicas: {type: array, items: {type: string}}
                    learners: {type: array, items: {type: string}, description: "A partition's copies that do not vote."}
                    hosts: {type: array, items: {type: string}}
  /v1/admin/status:
    get:
      summary: The cluster's nodes and groups, and what is wrong. Any node answers, whatever its roles
      responses:
        "200":
          description: As the coordinator sees it, from reports that are a second or two old.
          content:
            application/json:
              schema:
                type: object
                properties:
                  mapVersion: {type: integer}
                  live:
                    type: boolean
                    description: False if no coordinator answered. Health, load and leaders are then unknown.
                  problems: {type: array, items: {type: string}, description: "For people, the worst first."}
                  traffic:
                    type: object
                    description: The whole cluster's calls of the last second or two.
                    properties:
                      waitMillis: &waits
                        type: [object, "null"]
                        properties: {p50: {type: number}, p99: {type: number}}
                      refusedPerSecond: {type: number, description: Calls that were answered 429.}
                      failedPerSecond: {type: number, description: "Calls that were answered 500, 503 or 504."}
                      hottestObjects: &rates
                        type: array
                        items:
                          type: object
                          properties: {name: {type: string}, callsPerSecond: {type: number}}
                      busiestMethods: *rates
                  nodes:
                    type: array
                    items:
                      type: object
                      properties:
                        id: {type: string}
                        region: {type: string}
                        roles: {type: array, items: {enum: [edge, host, store, coordinator]}}
                        address: {type: string, description: Where other nodes reach it.}
                        state: {enum: [serving, draining, drained, removed]}
                        alive: {type: boolean}
                        silentSeconds: {type: integer}
                        detours: {type: integer, description: How many of its connections go through a third node.}
                        obstacle: {type: [string, "null"], description: Why it is not ready.}
                        application: {type: [string, "null"], description: A digest of the jars that a host serves.}
                        cores: {type: number, description: Its CPU use.}
                        callsPerSecond: {type: integer, description: From an edge's clients.}
                        waitMillis: *waits
                        objects: {type: integer, description: In a host's memory.}
                        shards: {type: integer, description: Those that list it as a host.}
                        replicas: {type: integer}
                        leading: {type: integer}
                        hindrances: {type: array, items: {type: string}, description: Why a drain or a repair is stuck.}
                  jurisdictions:
                    type: array
                    items:
                      type: object
                      properties:
                        name: {type: string}
                        prefix: {type: string}
                        regions: {type: array, items: {type: string}}
                        stage: {enum: [opening, gathering, clearing, holds]}
                        waitingFor: {type: [string, "null"], description: Null once it holds.}
                  groups:
                    type: array
                    items:
                      type: object
                      properties:
                        id: {type: integer}
                        kind: {enum: [map, partition, shard]}
                        home: {type: string}
                        leader: {type: [string, "null"]}
                        replicas: {type: array, items: {type: string}}
                        onlyVoters: {type: [array, "null"], items: {type: string}, description: "The two replicas that vote, while the third does not."}
                        leaving: {type: [string, "null"], description: The replica that is being replaced.}
                        hosts: {type: array, items: {type: string}}
                        jurisdiction: {type: [string, "null"]}
                        shares:
                          type: [object, "null"]
                          description: Only for a shard.
                          properties:
                            percent: {type: number, description: Of its region's shares of the names.}
                            bytes: {type: [integer, "null"], description: "Of its objects before compression, once they have been measured."}
                            callsPerSecond: {type: integer}
                            retiring: {type: boolean}
                            transfer:
                              type: [object, "null"]
                              description: How many shares it is sending, and to which shard.
                              properties: {to: {type: integer}, shares: {type: integer}}
  /v1/admin/shards/{id}/transfer:
    parameters:
      - {name: id, in: path, required: true, schema: {type: integer}}
    post:
      summary: Move shares of the names from this shard to another of its region
      description: After 504, ask again until the answer is 200. 409 says why the shares cannot go there.
      parameters:
        - {name: to, in: query, required: true, schema: {type: integer}}
        - {name: shares, in: query, required: true, schema: {type: string}, description: "A number from 0 to 1023, or a range such as 0-63."}
      responses:
        "200": {description: The shard has none of these shares now.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/erasures:
    get:
      summary: Say whether the cluster can erase
      responses:
        "200": {description: It can. During an upgrade the answer is 409.}
        default: {$ref: "#/components/responses/Problem"}
    post:
      summary: Delete objects for good, and order the purge of all that is left of them
      description: With an id it is safe to repeat. Without one, each request is a new erasure, and takes what was written since the last. After an error, some of the objects may be deleted.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [objects]
              properties:
                objects: {type: array, minItems: 1, maxItems: 200, items: {type: string}, description: Each as TYPE/NAME.}
                id: {type: string, description: "Requests with the same id erase an object once, and a repeat says how far that has got. An object remembers its last 256 ids."}
                waitForWork: {type: boolean, default: false, description: "An object with work under way is not deleted yet. Only its raw sockets are closed."}
      responses:
        "200":
          description: "The objects are deleted, unless they are postponed."
          content:
            application/json:
              schema:
                type: object
                properties:
                  round: {type: integer, description: "The round of their purge, or 0 if all are postponed."}
                  empty: {type: array, items: {type: string}, description: "Those that had no state: they are misspelt, or were deleted before."}
                  postponed: {type: array, items: {type: string}, description: "With waitForWork: those that have messages, effects, calls or raw sockets under way."}
                  unfinished: {type: array, items: {type: string}, description: "Those that were deleted with such work under way, or are in one of the next two lists. Repeat the request once the work has ended."}
                  partlyDone: {type: array, items: {type: string}, description: "Those with too many senders' rows for one request. Repeat it at once."}
                  writtenSince: {type: array, items: {type: string}, description: "Those that were deleted with work under way, and that this work or a client has written since. Only a new erasure takes that."}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/erasures/{round}:
    parameters:
      - {name: round, in: path, required: true, schema: {type: integer}}
    get:
      summary: Say how far a round of purges has got
      responses:
        "200":
          description: Its progress, in sentences.
          content:
            application/json:
              schema:
                type: object
                properties:
                  waitingFor: {type: [string, "null"], description: Null once the cluster has done all that it can.}
                  unreached: {type: array, items: {type: string}, description: "The places that may still have the data. It is gone once this is empty and waitingFor is null."}
                  blocked: {type: boolean, description: "What it waits for has met an obstacle, which is among the unreached."}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/jurisdictions/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    post:
      summary: Declare a jurisdiction, for good
      description: It is safe to repeat. 409 says why there can be no such jurisdiction.
      parameters:
        - {name: regions, in: query, required: true, schema: {type: string}, description: "Three or more, with commas between them."}
        - {name: prefix, in: query, required: true, schema: {type: string}, description: "How its objects' names begin."}
      responses:
        "200": {description: It is declared. The status says when it holds.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/jurisdictions/{name}/extend:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    post:
      summary: Add regions to a jurisdiction, for good
      parameters:
        - {name: regions, in: query, required: true, schema: {type: string}}
      responses:
        "200": {description: It includes these regions.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/nodes/{id}/drain:
    parameters:
      - {name: id, in: path, required: true, schema: {type: string}}
    post:
      summary: Begin to move every replica and object off a node
      responses:
        "200": {description: The node is draining. The status says when it is drained.}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      summary: Put a draining or drained node back into service
      responses:
        "200": {description: The node is serving.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/nodes/{id}:
    parameters:
      - {name: id, in: path, required: true, schema: {type: string}}
    delete:
      summary: Remove a drained node, or a dead one, for good
      description: 409 says why the node is still needed. After 504 it is safe to ask again.
      responses:
        "200": {description: The node is removed.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/init:
    post:
      summary: Found a cluster. Repeat this until the answer names it
      parameters:
        - {name: for, in: query, schema: {enum: [restore]}, description: "The old cluster is lost, so its nodes' calls do not count. The coordinators must await a restore."}
      responses:
        "200": {description: "An empty object if the founding has been ordered, or the id as `cluster` once the cluster exists."}
        "409": {description: "A seed knows of a cluster, or the seeds cannot form one."}
        "503": {description: A seed is silent.}
  /v1/admin/cluster:
    get:
      summary: Say which cluster this node belongs to
      responses:
        "200": {description: "The id as `cluster` and the node's clock as `time`, or an empty object if the node knows none."}
  /v1/admin/changes:
    get:
      summary: Read the next page of the feed of changes
      parameters:
        - {name: after, in: query, schema: {type: string}, description: "The cursor of the page before, an ISO 8601 time, or `start`. Default: now."}
        - {name: type, in: query, schema: {type: string}, description: Only the changes of this type.}
        - {name: jurisdiction, in: query, schema: {type: string}, description: "The changes within this jurisdiction. Default: those outside all."}
      responses:
        "200": {description: "Lines of JSON, of which the last has the cursor. If nothing has changed, it comes within 5 s."}
        "400": {description: "A parameter is wrong, such as a time that has not come or a type that does not run, or the node has no archive."}
        "409": {description: "The next changes are not in the archive, or the cursor is another cluster's."}
  /v1/admin/vouch:
    post:
      summary: Give your word that this node's disk is current
      parameters:
        - {name: give-up, in: query, schema: {type: string}, description: "The ids of the silent stores that are gone for good, with commas between them."}
      responses:
        "200": {description: The groups that were waiting for a silent peer.}
        "409": {description: "Nothing was changed, because a silent store was not named. The detail lists them."}
  /healthz:
    get:
      summary: Say whether the process runs
      responses:
        "200": {description: The process runs.}
  /healthz/socket:
    get:
      summary: Show whether WebSockets get through to this node
      responses:
        "101": {description: "Upgraded, and closed at once."}
        "200": {description: The request was no upgrade.}
  /readyz:
    get:
      summary: Say whether every role can serve
      responses:
        "200": {description: Every role of this node can serve.}
        "503": {description: "What it is waiting for, as text."}
  /readyz/edge:
    get:
      summary: Say whether clients should use this edge
      responses:
        "200": {description: This edge serves most shards. Any others are listed as text.}
        "503": {description: "Why clients should go to another edge, as text."}
  /metrics:
    get:
      summary: Give the metrics
      responses:
        "200": {description: Prometheus text.}
components:
  securitySchemes:
    bearer:
      type: http
      scheme: bearer
      description: A JWT for objects, and an admin token for the other paths, where a node asks for them. See security.md.
  parameters:
    Type: {name: type, in: path, required: true, schema: {type: string}}
    Name:
      name: name
      in: path
      required: true
      description: 1 to 256 bytes of UTF-8.
      schema: {type: string}
  responses:
    Result:
      description: The method's result. Bytes come as they are if the request accepts application/octet-stream.
      headers:
        Tenure-Owner: {description: The host that answered., schema: {type: string}}
        Tenure-Epoch: {description: The epoch of its lease., schema: {type: integer}}
      content:
        application/json: {schema: {}}
        application/octet-stream: {}
    Handled:
      description: With the header Tenure-Handled, whatever the handler answered. Otherwise a problem, as for a call.
      headers:
        Tenure-Handled: {schema: {type: boolean}}
        Tenure-Status: {schema: {type: integer}, description: "The handler's 407, which a request with Sec-Fetch-Mode gets as 403."}
      content:
        "*/*": {}
    Problem:
      description: RFC 9457. Retryable problems carry Retry-After.
      content:
        application/problem+json:
          schema:
            type: object
            required: [status, detail, code, retryable, applied]
            properties:
              type: {type: string}
              title: {type: string}
              status: {type: integer}
              detail: {type: string}
              retryable: {type: boolean}
              applied: {enum: ["no", unknown]}
              rejection:
                description: Only if the object refused the call, and gave a code of its own.
                type: object
                properties:
                  code: {type: string}
                  data: {}
              code:
                enum: [bad_request, unauthenticated, forbidden, not_found, unknown_type, unknown_method, not_read_only, rejected,
                  too_large, key_reused, key_expired, overloaded, object_failed, unavailable, timeout]
