openapi: 3.1.0
info:
  title: Liana
  version: "1"
  description: |
    A social graph of objects and links. Any follower answers for any id.

    Ids, times and versions are strings of digits, since JavaScript would round them as numbers. Bytes are
    `data` when they are UTF-8, and `data_base64` otherwise.
  license: {name: Apache-2.0, identifier: Apache-2.0}

# A cluster without passwords needs no authentication.
security: [{}, {password: []}]

paths:
  /v1/objects:
    post:
      operationId: addObject
      summary: Create an object with a new id (OBJ.ADD)
      parameters:
        - &home {name: home, in: query, description: "The object's home region. The default is the follower's region.", schema: &name {$ref: "#/components/schemas/Name"}}
        - &near {name: near, in: query, description: "Instead of `home`: put the object on this id's shard.", schema: &decimal {$ref: "#/components/schemas/Decimal"}}
        - &session {$ref: "#/components/parameters/session"}
        - &once {$ref: "#/components/parameters/once"}
        - &priority {$ref: "#/components/parameters/priority"}
        - &timeout {$ref: "#/components/parameters/timeout_ms"}
      requestBody: &newObject
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NewObject"}}}
      responses:
        "201":
          description: Created.
          headers: {Location: {schema: {type: string}}}
          content:
            application/json:
              schema:
                allOf: [&writtenSchema {$ref: "#/components/schemas/Written"}, {required: [id], properties: {id: *decimal}}]
          links:
            get: {operationId: getObject, parameters: {id: "$response.body#/id", session: "$response.body#/token"}}
            delete: {operationId: deleteObject, parameters: {id: "$response.body#/id"}}
        <<: &errors
          4XX: {$ref: "#/components/responses/Refused"}
          5XX: {$ref: "#/components/responses/Failed"}

  /v1/ids:
    post:
      operationId: newId
      summary: Get a new id that has no object yet, to use in a block (OBJ.NEWID)
      parameters: [*home, *near, *session, *once, *priority, *timeout]
      responses:
        "200":
          description: The id.
          content: {application/json: {schema: {allOf: [*writtenSchema, {required: [id], properties: {id: *decimal}}]}}}
        <<: *errors

  /v1/objects/{id}:
    parameters: [&id {name: id, in: path, required: true, schema: *decimal, example: "1"}]
    get:
      operationId: getObject
      summary: Read an object (OBJ.GET)
      parameters: &readOptions
        - *session
        - &maxAge {$ref: "#/components/parameters/max_age_ms"}
        - &fresh {$ref: "#/components/parameters/fresh"}
        - *priority
        - *timeout
      responses:
        "200": {description: The object., content: {application/json: {schema: {$ref: "#/components/schemas/Object"}}}}
        <<: *errors
    put:
      operationId: putObject
      summary: Create or replace an object (OBJ.PUT)
      parameters: &conditional [{$ref: "#/components/parameters/if_version"}, *session, *once, *priority, *timeout]
      requestBody: *newObject
      responses: &createdOrReplaced
        "200": {description: Replaced., content: &written {application/json: {schema: *writtenSchema}}}
        "201": {description: Created., content: *written}
        <<: *errors
    patch:
      operationId: mergeObject
      summary: Apply a JSON merge patch (RFC 7396) to an object whose data is JSON (OBJ.MERGE)
      parameters: *conditional
      requestBody:
        required: true
        content:
          application/json: &patch {schema: {}, example: {title: Hello again}}
          application/merge-patch+json: *patch
      responses: &foundOrNot
        "200": {description: Done., content: *written}
        "404": {$ref: "#/components/responses/NothingToChange"}
        <<: *errors
    delete:
      operationId: deleteObject
      summary: Delete an object, and leave its links (OBJ.DEL)
      parameters: *conditional
      responses: *foundOrNot

  /v1/objects/{id}/data:
    parameters: [*id]
    put:
      operationId: updateObject
      summary: Replace the data of an object that exists (OBJ.UPDATE)
      parameters: *conditional
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties: &data {data: {type: string}, data_base64: {$ref: "#/components/schemas/Base64"}}
              oneOf: &oneForm [{required: [data]}, {required: [data_base64]}]
      responses: *foundOrNot

  /v1/objects/{id}/purge:
    parameters: [*id]
    post:
      operationId: purgeObject
      summary: Delete an object, and in the background all of its links and their inverses (OBJ.PURGE)
      parameters: [*session, *once, *priority, *timeout]
      responses:
        "200":
          description: Whether the object existed. Its lists are cleared in both cases.
          content: {application/json: {schema: {allOf: [*writtenSchema, {required: [existed], properties: {existed: {type: boolean}}}]}}}
        <<: *errors

  /v1/lists/{id1}/{type}:
    parameters: &list
      - &id1 {name: id1, in: path, required: true, schema: *decimal, example: "1"}
      - &type {name: type, in: path, required: true, schema: *name, example: friend}
    get:
      operationId: range
      summary: Read a list's links, newest first (LINK.RANGE)
      parameters:
        - {name: offset, in: query, schema: &offset {$ref: "#/components/schemas/Offset"}}
        - &limitParameter {name: limit, in: query, schema: &limit {$ref: "#/components/schemas/Limit"}}
        - *session
        - *maxAge
        - *fresh
        - *priority
        - *timeout
      responses: &links
        "200": {description: The links., content: {application/json: {schema: {$ref: "#/components/schemas/List"}}}}
        <<: *errors
    delete:
      operationId: clearList
      summary: Delete a list's links and their inverses, in the background (LINK.CLEAR)
      parameters: [*session, *once, *priority, *timeout]
      responses: &listWritten
        "200":
          description: How many links the list had.
          content: {application/json: {schema: {allOf: [*writtenSchema, {required: [count], properties: {count: {type: integer}}}]}}}
        <<: *errors
    put:
      operationId: replaceList
      summary: Make these links the whole list, in one step (LINK.REPLACE)
      parameters: [*session, *once, *priority, *timeout]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NewList"}}}
      responses: *listWritten

  /v1/lists/{id1}/{type}/count:
    parameters: *list
    get:
      operationId: count
      summary: Count a list's links (LINK.COUNT)
      parameters: *readOptions
      responses:
        "200": {description: The count., content: {application/json: {schema: {$ref: "#/components/schemas/Count"}}}}
        <<: *errors

  /v1/lists/{id1}/{type}/timerange:
    parameters: *list
    get:
      operationId: timeRange
      summary: Read the newest links with low ≤ time ≤ high (LINK.TIMERANGE)
      parameters:
        - {name: high, in: query, required: true, schema: *decimal}
        - {name: low, in: query, required: true, schema: *decimal}
        - *limitParameter
        - *session
        - *maxAge
        - *fresh
        - *priority
        - *timeout
      responses: *links

  /v1/lists/{id1}/{type}/page:
    parameters: *list
    get:
      operationId: page
      summary: Read the links after a position, such as the last link of a page (LINK.PAGE)
      parameters:
        - {name: time, in: query, required: true, schema: *decimal}
        - {name: id2, in: query, required: true, schema: *decimal}
        - *limitParameter
        - *session
        - *maxAge
        - *fresh
        - *priority
        - *timeout
      responses: *links

  /v1/lists/{id1}/{type}/revrange:
    parameters: *list
    get:
      operationId: reverseRange
      summary: Read a list's links, oldest first (LINK.REVRANGE)
      parameters:
        - {name: offset, in: query, schema: *offset}
        - *limitParameter
        - *session
        - *maxAge
        - *fresh
        - *priority
        - *timeout
      responses: *links

  /v1/lists/{id1}/{type}/revpage:
    parameters: *list
    get:
      operationId: reversePage
      summary: Read the links before a position, nearest first (LINK.REVPAGE)
      parameters:
        - {name: time, in: query, required: true, schema: *decimal}
        - {name: id2, in: query, required: true, schema: *decimal}
        - *limitParameter
        - *session
        - *maxAge
        - *fresh
        - *priority
        - *timeout
      responses: *links

  /v1/lists/{id1}/{type}/since:
    parameters: *list
    get:
      operationId: since
      summary: Count the links with a later time, up to a maximum (LINK.SINCE)
      parameters:
        - {name: time, in: query, required: true, schema: *decimal}
        - {name: max, in: query, schema: *limit}
        - *session
        - *maxAge
        - *fresh
        - *priority
        - *timeout
      responses:
        "200": {description: The counts., content: {application/json: {schema: {$ref: "#/components/schemas/Recent"}}}}
        <<: *errors

  /v1/lists/{id1}/{type}/to/{ids}:
    parameters:
      - *id1
      - *type
      - {name: ids, in: path, required: true, description: "Up to 1,000 ids, separated by commas.", example: "2,3", schema: {type: string, pattern: "^[0-9]{1,19}(,[0-9]{1,19})*$"}}
    get:
      operationId: getLinks
      summary: Read the links to these ids, leaving out any that do not exist (LINK.GET)
      parameters: *readOptions
      responses: *links

  /v1/links/{id1}/{type}/{id2}:
    parameters: &link [*id1, *type, {name: id2, in: path, required: true, schema: *decimal, example: "2"}]
    put:
      operationId: addLink
      summary: Add a link and its inverse, or replace their time and data (LINK.ADD)
      parameters: &writeOptions [*session, *once, *priority, *timeout]
      requestBody:
        required: true
        content:
          application/json:
            example: {}
            schema:
              type: object
              description: By default the time is now, in Unix milliseconds, and the data is empty.
              additionalProperties: false
              properties:
                <<: *data
                time: *decimal
                if_absent: &ifAbsent {type: boolean, description: "Leave a link that exists as it is, and answer 200 (NX)."}
                keep: &keep {type: integer, minimum: 1, maximum: 10000, description: "Then delete up to 16 of the list's last links, until it has this many (KEEP). The type must have no inverse."}
                limit: &listLimit {type: integer, minimum: 1, maximum: 9223372036854775807, description: "Fail with 409 if the link is new, and the list has this many already (LIMIT). It does not go with `keep`."}
              not: {required: [data, data_base64]}
      responses: *createdOrReplaced
    delete:
      operationId: deleteLink
      summary: Delete a link and its inverse (LINK.DEL)
      parameters: *writeOptions
      responses: *foundOrNot

  /v1/links/{id1}/{type}/{id2}/retype:
    parameters: *link
    post:
      operationId: retypeLink
      summary: Move a link to another of id1's lists (LINK.RETYPE)
      parameters: *writeOptions
      requestBody:
        required: true
        content:
          application/json:
            example: {type: close-friend}
            schema: {type: object, additionalProperties: false, required: [type], properties: {type: *name}}
      responses: *foundOrNot

  /v1/links/{id1}/{type}/{id2}/increment:
    parameters: *link
    post:
      operationId: incrementLink
      summary: Add to the time of a link whose type has no inverse (LINK.INCR)
      description: An absent link starts from 0. The time stops at 0 and at 2^63-1.
      parameters: *writeOptions
      requestBody:
        required: true
        content:
          application/json:
            example: {delta: "1"}
            schema:
              type: object
              additionalProperties: false
              required: [delta]
              properties: {delta: &delta {type: string, pattern: "^-?[0-9]{1,19}$", description: From -2^63 to 2^63-1.}}
      responses:
        "200":
          description: The link's new time.
          content: {application/json: {schema: {allOf: [*writtenSchema, {required: [time], properties: {time: *decimal}}]}}}
        <<: *errors

  /v1/read:
    post:
      operationId: read
      summary: Read many items at once (READ)
      description: Items that name the same list, or the same object, are answered from the same version.
      parameters: &batchOptions
        - *session
        - *maxAge
        - *fresh
        - {$ref: "#/components/parameters/atomic"}
        - *priority
        - *timeout
      requestBody:
        required: true
        content:
          application/json:
            example: {items: [{read: object, id: "1"}, {read: range, id1: "1", type: friend, limit: 10}]}
            schema:
              type: object
              additionalProperties: false
              required: [items]
              properties: {items: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/Item"}}}
      responses:
        "200":
          description: An answer or an error for each item. An absent object is null.
          content:
            application/json:
              schema:
                type: object
                required: [items]
                properties:
                  items:
                    type: array
                    items: &answer
                      anyOf:
                        - {type: "null"}
                        - {$ref: "#/components/schemas/Object"}
                        - {$ref: "#/components/schemas/List"}
                        - {$ref: "#/components/schemas/Recent"}
                        - {$ref: "#/components/schemas/Count"}
                        - {type: object, required: [error], properties: {error: &error {$ref: "#/components/schemas/Error"}}}
        <<: *errors

  /v1/plan:
    post:
      operationId: plan
      summary: Make reads that depend on each other's answers (PLAN)
      description: |
        A step is an item of `/v1/read`, or a `merge`. Steps count from 1. The ref `@k` stands for the id2s that the earlier
        step `k` returned, and `@k:offset:count` for a part of them. It may replace `id` or `id1`, or the `id2` of a `link`.
      parameters: *batchOptions
      requestBody:
        required: true
        content:
          application/json:
            example: {steps: [{read: range, id1: "1", type: friend, limit: 10}, {read: object, id: "@1"}]}
            schema:
              type: object
              additionalProperties: false
              required: [steps]
              properties: {steps: {type: array, minItems: 1, maxItems: 32, items: {$ref: "#/components/schemas/Step"}}}
      responses:
        "200":
          description: An element for each step. A quiet one has null, or its first error.
          content:
            application/json:
              schema:
                type: object
                required: [steps]
                properties:
                  steps:
                    type: array
                    items:
                      anyOf:
                        - *answer
                        - {$ref: "#/components/schemas/Merge"}
                        - type: object
                          description: The answers of a step whose `id` or `id1` is a ref, in the ref's order.
                          required: [each]
                          properties:
                            each: {type: array, items: {type: object, required: [id, answer], properties: {id: *decimal, answer: *answer}}}
        <<: *errors

  /v1/write:
    post:
      operationId: write
      summary: Make several writes, so that all of them take effect or none does (MULTI and EXEC)
      description: |
        The writes and their conditions may be on any shards, and have up to 4 MiB of data. A write that finds nothing does
        not stop the block. Only a read with its token, or a fresh read, is sure to see all of it.
      parameters: *writeOptions
      requestBody:
        required: true
        content:
          application/json:
            example: {writes: [{write: put, id: "2", type: post, data: Hello}, {write: link, id1: "1", type: friend, id2: "2"}]}
            schema:
              type: object
              additionalProperties: false
              required: [writes]
              properties:
                writes: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/Write"}}
                isolated:
                  type: boolean
                  description: |
                    Isolate the block from all other writes (ISOLATED). Without it, two blocks that race may leave a mixture of their
                    writes. A `limit`, a `check_object`, a `check_version` or conditions on several shards isolate it too.
      responses:
        "200":
          description: Every write is saved.
          content:
            application/json:
              schema:
                type: object
                required: [writes, token]
                properties:
                  token: {type: string, description: It covers the whole block.}
                  writes:
                    type: array
                    items:
                      type: object
                      description: "`result` is the new id for `add`, the new time for `increment`, 1 if new for `put` and `link`, and 1 if found for the rest."
                      required: [result, version]
                      properties: {result: *decimal, version: *decimal}
        <<: *errors

  /v1/changes:
    get:
      operationId: countShards
      summary: Learn how many shards, and so how many change feeds, there are (INFO)
      responses:
        "200":
          description: The shards are numbered from 0.
          content: {application/json: {schema: {type: object, required: [shards], properties: {shards: {type: integer}}}}}
        <<: *errors

  /v1/changes/read:
    post:
      operationId: readChanges
      summary: Read the changes after some positions (XREAD)
      description: Save the `position` of each shard's last change, and send it as `after` next time. A shard that cannot be reached is left out.
      requestBody:
        required: true
        content:
          application/json:
            example: {after: {"0": "0", "1": "0"}, count: 100}
            schema:
              type: object
              additionalProperties: false
              required: [after]
              properties:
                after:
                  type: object
                  description: For each shard, a change's `position`, or `0` for the start of its history, or `$` for now.
                  propertyNames: *decimal
                  additionalProperties: {type: string}
                count: {type: integer, minimum: 0, default: 0, description: "The most changes from each shard, or 0 for as many as fit."}
                wait_ms: {type: integer, minimum: 0, default: 0, description: "How long to wait for a change, of which 4,000 count at most."}
      responses: &changes
        "200":
          description: Each shard's changes are in order. There may be fewer than were asked for.
          content:
            application/json:
              schema: {type: object, required: [changes], properties: {changes: {type: array, items: {$ref: "#/components/schemas/Change"}}}}
        <<: *errors

  /v1/changes/{shard}:
    parameters: [&shard {name: shard, in: path, required: true, schema: *decimal, example: "0"}]
    get:
      operationId: rangeOfChanges
      summary: Read the changes that a shard still keeps between two positions (XRANGE)
      parameters:
        - {name: start, in: query, description: "Inclusive, or exclusive after a `(`.", schema: {type: string, default: "-"}}
        - {name: end, in: query, description: "Inclusive, or exclusive after a `(`.", schema: {type: string, default: "+"}}
        - {name: count, in: query, schema: *decimal}
      responses: *changes

  /v1/changes/{shard}/info:
    parameters: [*shard]
    get:
      operationId: feedInfo
      summary: Learn how far a shard's change feed reaches (XINFO STREAM)
      responses:
        "200":
          description: The number of changes kept, and the oldest and the latest position that a read may start after.
          content:
            application/json:
              schema:
                type: object
                required: [length, oldest_position, latest_position]
                properties: {length: {type: integer}, oldest_position: &position {type: string, pattern: "^[0-9]+-[0-9]+$"}, latest_position: *position}
        <<: *errors

  /v1/scan/objects/{type}:
    parameters: [*type]
    get:
      operationId: scanObjects
      summary: Visit every object of a type, a page at a time (OBJ.SCAN)
      parameters: &scan
        - {name: cursor, in: query, description: "The last page's `cursor`. Leave it out to begin.", schema: {type: string}}
        - {name: count, in: query, description: The most items in the page., schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
        - {name: part, in: query, description: "Which of the `parts` to scan, from 0.", schema: {type: integer, minimum: 0, maximum: 65535, default: 0}}
        - {name: parts, in: query, description: The number of scans that divide the items among them., schema: {type: integer, minimum: 1, maximum: 65535, default: 1}}
      responses:
        "200":
          description: &page A page, which may be empty. The scan has ended when `cursor` is null.
          content:
            application/json:
              schema:
                type: object
                required: [cursor, items]
                properties:
                  cursor: &cursor {type: [string, "null"]}
                  items: {type: array, items: {$ref: "#/components/schemas/ScannedObject"}}
        <<: *errors

  /v1/scan/links/{type}:
    parameters: [*type]
    get:
      operationId: scanLinks
      summary: Visit every link of a type, a page at a time (LINK.SCAN)
      parameters: *scan
      responses:
        "200":
          description: *page
          content:
            application/json:
              schema:
                type: object
                required: [cursor, items]
                properties: {cursor: *cursor, items: {type: array, items: {$ref: "#/components/schemas/ScannedLink"}}}
        <<: *errors

  /v1/link-types:
    get:
      operationId: linkTypes
      summary: List the link types (LINK.TYPES)
      responses:
        "200":
          description: Each type, in both directions.
          content:
            application/json:
              schema:
                type: object
                required: [types]
                properties: {types: {type: array, items: &linkType {$ref: "#/components/schemas/LinkType"}}}
        <<: *errors

  /v1/link-types/{type}:
    parameters: [*type]
    put:
      operationId: defineLinkType
      summary: Define a link type, in every region (LINK.DEFINE)
      requestBody:
        required: true
        content:
          application/json:
            example: {inverse: friend}
            schema: {type: object, additionalProperties: false, properties: {inverse: &nameOrNull {oneOf: [*name, {type: "null"}]}}}
      responses:
        "200": {description: "The type is defined, by this request or an earlier one.", content: {application/json: {schema: *linkType}}}
        <<: *errors

  /v1/topology:
    get:
      operationId: topology
      summary: List the nodes (TOPOLOGY)
      responses:
        "200":
          description: Every node. Addresses are `host:port`.
          content:
            application/json:
              schema:
                type: object
                required: [nodes]
                properties:
                  nodes:
                    type: array
                    items:
                      type: object
                      required: [name, role, region, client, http]
                      properties:
                        name: *name
                        role: {enum: [leader, follower]}
                        region: *name
                        client: {type: [string, "null"]}
                        http: {type: string}
        <<: *errors

  /v1/locate/{id}:
    parameters: [*id]
    get:
      operationId: locate
      summary: Find an id's shard (LOCATE)
      responses:
        "200":
          description: The shard, its home region, and in `leader` the node that holds its primary, if that is known.
          content:
            application/json:
              schema:
                type: object
                required: [shard, home, leader]
                properties: {shard: {type: integer}, home: *name, leader: *nameOrNull}
        <<: *errors

components:
  securitySchemes:
    password: {type: http, scheme: bearer}

  parameters:
    session:
      name: session
      in: query
      description: A token from an earlier write. A read sees every write that the token covers. A write returns a new token that covers those writes too.
      schema: {type: string}
    max_age_ms:
      name: max_age_ms
      in: query
      description: See every write acknowledged to anyone more than this long ago.
      schema: *decimal
    fresh:
      name: fresh
      in: query
      description: See every write acknowledged to anyone before now. It may cross regions.
      schema: {type: boolean}
    atomic:
      name: atomic
      in: query
      description: See each isolated block whole or not at all. If any item cannot be read, the whole request fails.
      schema: {type: boolean}
    once:
      name: once
      in: query
      description: Sent again with the same key (1 to 64 bytes) within 5 minutes, the write takes effect at most once.
      schema: {type: string, minLength: 1, maxLength: 64}
    priority:
      name: priority
      in: query
      description: An overloaded follower sheds the lowest priorities first. Use the same priority for all requests of one page.
      schema: {type: integer, minimum: 0, maximum: 99}
    timeout_ms:
      name: timeout_ms
      in: query
      description: How long the client will wait. After that, the follower begins no more work for the request, and may answer 503.
      schema: *decimal
    if_version:
      name: if_version
      in: query
      description: Fail with 409 unless the object has this version. An absent object has version 0.
      schema: *decimal

  responses:
    Refused:
      description: |
        Nothing changed.
        - 400, 413, 415 `ERR`: the request does not follow this document.
        - 401, 403 `NOAUTH`, `WRONGPASS`, `NOPERM`.
        - 404 `NOTFOUND`.
        - 409 `CONFLICT`: `if_version`, a `limit` or a check did not match.
        - 410 `TRIMMED`: the change feed no longer reaches back that far.
        - 422 `ERR`: the request is well formed but invalid, as with an undefined link type or a corrupt token.
        - 422 `EXECABORT`: the block is too large.
        - 429 `OVERLOADED`: try again later.
      content: {application/json: {schema: *error}}
    Failed:
      description: |
        - 503 `UNAVAILABLE`: a read cannot be answered correctly now, or a write was refused and will never take effect.
        - 504 `UNKNOWN`: the write may or may not take effect. Send it again with the same `once`.
      content: {application/json: {schema: *error}}
    NothingToChange:
      description: There is no such object or link. The `token` covers its absence.
      content: {application/json: {schema: {allOf: [*error, {properties: {version: *decimal, token: {type: string}}}]}}}

  schemas:
    Decimal: {type: string, pattern: "^[0-9]{1,19}$", description: From 0 to 2^63-1.}
    Name: {type: string, pattern: "^[a-z0-9_-]{1,64}$"}
    Base64:
      type: string
      contentEncoding: base64
      pattern: "^([A-Za-z0-9+/]{4})*([A-Za-z0-9+/][AQgw]==|[A-Za-z0-9+/]{2}[AEIMQUYcgkosw048]=)?$"
    Offset: {type: integer, minimum: 0, maximum: 9223372036854775807, default: 0}
    Limit: {type: integer, minimum: 0, maximum: 10000, default: 100}
    NewList:
      type: object
      description: The type must have no inverse, and the list at most 10,000 links.
      additionalProperties: false
      required: [links]
      properties:
        links:
          type: array
          maxItems: 1000
          items:
            type: object
            additionalProperties: false
            required: [id2, time]
            properties: {id2: *decimal, time: *decimal, <<: *data}
            not: {required: [data, data_base64]}
    NewObject:
      type: object
      description: The data is up to 1 MiB.
      additionalProperties: false
      required: [type]
      properties:
        <<: *data
        type: *name
        ttl_ms: &ttl {type: integer, minimum: 1, maximum: 9223372036854775807, description: The object is purged once this time has passed (TTL).}
      oneOf: *oneForm
      examples: [{type: post, data: '{"title":"Hello"}'}]
    Object:
      type: object
      required: [id, version, type]
      properties: {id: *decimal, version: *decimal, type: *name, <<: *data}
      oneOf: *oneForm
    Count:
      type: object
      required: [version, count]
      properties: &count {version: *decimal, count: {type: integer, description: The number of links in the whole list.}}
    Recent:
      type: object
      required: [version, count, newer]
      properties: {<<: *count, newer: {type: integer, description: "The number of links with a later time, or `max` if that is less."}}
    List:
      type: object
      required: [version, count, links]
      properties:
        <<: *count
        links:
          type: array
          items: {type: object, required: [id2, time], properties: {id2: *decimal, time: *decimal, <<: *data}, oneOf: *oneForm}
    Merge:
      type: object
      required: [links]
      properties:
        links:
          type: array
          items:
            type: object
            required: [id1, version, id2, time]
            properties: {id1: *decimal, version: *decimal, id2: *decimal, time: *decimal, <<: *data}
            oneOf: *oneForm
    ScannedObject: {type: object, required: [id, version], properties: {id: *decimal, version: *decimal, <<: *data}, oneOf: *oneForm}
    ScannedLink: {type: object, required: [id1, id2, time], properties: {id1: *decimal, id2: *decimal, time: *decimal, <<: *data}, oneOf: *oneForm}
    Written:
      type: object
      required: [version, token]
      properties:
        version: *decimal
        token: {type: string, description: "Pass it as `session`, at any follower, to see this write."}
    Change:
      type: object
      description: A `put` and a `link` have data, a `link` and an `unlink` have `id2`, and a `link` has `time`.
      required: [shard, position, op, id, type]
      properties:
        shard: {type: integer}
        position: *position
        op: {enum: [put, del, link, unlink]}
        id: *decimal
        type: *name
        id2: *decimal
        time: *decimal
        <<: *data
    LinkType:
      type: object
      required: [type, inverse]
      properties: {type: *name, inverse: *nameOrNull}
    Item:
      oneOf:
        - <<: &closed {type: object, additionalProperties: false}
          required: [read, id]
          properties: {read: {const: object}, id: *decimal}
        - <<: *closed
          required: [read, id1, type]
          properties: {read: {const: count}, <<: &ofList {id1: *decimal, type: *name}}
        - <<: *closed
          required: [read, id1, type]
          properties: {read: {const: range}, <<: *ofList, offset: *offset, limit: *limit}
        - <<: *closed
          required: [read, id1, type, high, low]
          properties: {read: {const: timerange}, <<: *ofList, high: *decimal, low: *decimal, limit: *limit}
        - <<: *closed
          required: [read, id1, type, time, id2]
          properties: {read: {const: page}, <<: *ofList, time: *decimal, id2: *decimal, limit: *limit}
        - <<: *closed
          required: [read, id1, type]
          properties: {read: {const: revrange}, <<: *ofList, offset: *offset, limit: *limit}
        - <<: *closed
          required: [read, id1, type, time, id2]
          properties: {read: {const: revpage}, <<: *ofList, time: *decimal, id2: *decimal, limit: *limit}
        - <<: *closed
          required: [read, id1, type, time]
          properties: {read: {const: since}, <<: *ofList, time: *decimal, max: *limit}
        - <<: *closed
          required: [read, id1, type, id2]
          properties: {read: {const: link}, <<: *ofList, id2: *decimal}
    IdOrRef: {type: string, pattern: "^([0-9]{1,19}|@[0-9]{1,19}(:[0-9]{1,19}:[0-9]{1,19})?)$"}
    Step:
      oneOf:
        - <<: *closed
          required: [read, id]
          properties:
            read: {const: object}
            id: &idOrRef {$ref: "#/components/schemas/IdOrRef"}
            quiet: &quiet {type: boolean, description: The step is only for later ones to refer to.}
        - <<: *closed
          required: [read, id1, type]
          properties: {read: {const: count}, <<: &ofLists {id1: *idOrRef, type: *name, quiet: *quiet}}
        - <<: *closed
          required: [read, id1, type]
          properties: {read: {const: range}, <<: *ofLists, offset: *offset, limit: *limit}
        - <<: *closed
          required: [read, id1, type, high, low]
          properties: {read: {const: timerange}, <<: *ofLists, high: *decimal, low: *decimal, limit: *limit}
        - <<: *closed
          required: [read, id1, type, time, id2]
          properties: {read: {const: page}, <<: *ofLists, time: *decimal, id2: *decimal, limit: *limit}
        - <<: *closed
          required: [read, id1, type]
          properties: {read: {const: revrange}, <<: *ofLists, offset: *offset, limit: *limit}
        - <<: *closed
          required: [read, id1, type, time, id2]
          properties: {read: {const: revpage}, <<: *ofLists, time: *decimal, id2: *decimal, limit: *limit}
        - <<: *closed
          required: [read, id1, type, time]
          properties: {read: {const: since}, <<: *ofLists, time: *decimal, max: *limit}
        - <<: *closed
          required: [read, id1, type, id2]
          properties: {read: {const: link}, <<: *ofLists, id2: *idOrRef}
        - <<: *closed
          description: The first links of all the lists of the ref `id1` together, or those after the position `time` and `id2`.
          required: [read, id1, type]
          properties: {read: {const: merge}, <<: *ofLists, time: *decimal, id2: *decimal, limit: *limit}
    Write:
      oneOf:
        - <<: *closed
          required: [write, type]
          properties: {write: {const: add}, type: *name, ttl_ms: *ttl, home: *name, near: *decimal, <<: *data}
          oneOf: *oneForm
        - <<: *closed
          required: [write, id, type]
          properties: {write: {const: put}, type: *name, ttl_ms: *ttl, <<: [&ofObject {id: *decimal, if_version: *decimal}, *data]}
          oneOf: *oneForm
        - <<: *closed
          required: [write, id]
          properties: {write: {const: update}, <<: [*ofObject, *data]}
          oneOf: *oneForm
        - <<: *closed
          required: [write, id, patch]
          properties: {write: {const: merge}, patch: {}, <<: *ofObject}
        - <<: *closed
          required: [write, id]
          properties: {write: {const: delete}, <<: *ofObject}
        - <<: *closed
          required: [write, id1, type, id2]
          properties: {write: {const: link}, id2: *decimal, time: *decimal, if_absent: *ifAbsent, keep: *keep, limit: *listLimit, <<: [*ofList, *data]}
          not: {required: [data, data_base64]}
        - <<: *closed
          required: [write, id1, type, id2]
          properties: {write: {const: unlink}, id2: *decimal, <<: *ofList}
        - <<: *closed
          required: [write, id1, type, id2, new_type]
          properties: {write: {const: retype}, id2: *decimal, new_type: *name, <<: *ofList}
        - <<: *closed
          required: [write, id1, type, id2, delta]
          properties: {write: {const: increment}, id2: *decimal, delta: *delta, <<: *ofList}
        - <<: *closed
          required: [write, id1, type, id2, exists]
          properties: {write: {const: check}, id2: *decimal, exists: {type: boolean}, <<: *ofList}
        - <<: *closed
          required: [write, id, exists]
          properties: {write: {const: check_object}, id: *decimal, exists: {type: boolean}}
        - <<: *closed
          required: [write, id, version]
          properties: {write: {const: check_version}, id: *decimal, version: *decimal}
    Error:
      type: object
      required: [code, message]
      properties:
        code: {enum: [ERR, EXECABORT, NOTFOUND, CONFLICT, UNAVAILABLE, OVERLOADED, UNKNOWN, NOAUTH, WRONGPASS, NOPERM, TRIMMED]}
        message: {type: string}
