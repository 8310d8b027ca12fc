openapi: 3.0.3
info:
  title: hopproof node API
  version: "1"
  description: >-
    Verifies AS paths for route leaks and operates the networks of one host. A loopback listener accepts HTTP and
    HTTPS; any other accepts HTTPS only. ASNs are unsigned 32-bit integers. In a request an ASN may also be a string
    such as "AS64500" or "1.10".
  license: {name: Apache-2.0, url: "https://www.apache.org/licenses/LICENSE-2.0"}
servers:
  - url: http://127.0.0.1:8474
security:
  - credential: []
paths:
  /health:
    get:
      operationId: getHealth
      summary: Whether the host verifies routes and answers for all its networks
      security: []
      responses:
        "200": {$ref: "#/components/responses/Health"}
        "503": {$ref: "#/components/responses/Health"}
  /status:
    get:
      operationId: getHostStatus
      summary: The state of the log and the totals of the host, for a credential of any of its networks
      responses:
        "200":
          description: The status
          content: {application/json: {schema: {$ref: "#/components/schemas/HostStatus"}}}
  /status/questions:
    get:
      operationId: getQuestionCounts
      summary: Hop questions received since the start, by ASN (operator)
      responses:
        "200":
          description: The counts
          content: {application/json: {schema: {$ref: "#/components/schemas/Counts"}}}
  /metrics:
    get:
      operationId: getMetrics
      summary: Prometheus metrics. The only path that accepts the metrics credential
      responses:
        "200":
          description: The Prometheus text format
          content: {text/plain: {schema: {type: string}}}
  /v1/networks/{asn}/metrics-credential:
    parameters: [$ref: "#/components/parameters/Asn"]
    get:
      operationId: getMetricsCredential
      summary: A credential that opens only /metrics, and changes with the router credential
      responses:
        "200":
          description: The credential
          content:
            application/json:
              schema: {type: object, required: [credential], properties: {credential: {type: string}}}
  /v1/networks/{asn}/status:
    parameters: [$ref: "#/components/parameters/Asn"]
    get:
      operationId: getNetworkStatus
      summary: The state and epoch of one network
      responses:
        "200":
          description: The status
          content: {application/json: {schema: {$ref: "#/components/schemas/NetworkStatus"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/networks/{asn}/verify:
    parameters:
      - $ref: "#/components/parameters/Asn"
      - $ref: "#/components/parameters/Role"
      - $ref: "#/components/parameters/Evidence"
    get:
      operationId: verifyPath
      summary: Verifies a path as a router prints it
      parameters:
        - {name: path, in: query, required: true, description: Neighbor first, schema: {type: string}, example: "64502,64501"}
      responses:
        "200": {$ref: "#/components/responses/Result"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: verifyUpdate
      summary: Verifies one update
      parameters:
        - {name: text, in: query, description: The body is a route as a router prints it, schema: {type: boolean, default: false}}
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/Update"}}
          text/plain: {schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Result"}
        default: {$ref: "#/components/responses/Error"}
  /v1/networks/{asn}/batch:
    parameters:
      - $ref: "#/components/parameters/Asn"
      - $ref: "#/components/parameters/Role"
      - $ref: "#/components/parameters/Evidence"
    post:
      operationId: verifyBatch
      summary: Verifies a stream of updates
      description: >-
        Each line that is not blank gets one result line, in input order. A line that cannot be read gets the verdict
        refused, with its line number in detail.
      requestBody:
        required: true
        content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/Update"}}}
      responses:
        "200":
          description: One result a line
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/Result"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/networks/{asn}/leaks:
    parameters: [$ref: "#/components/parameters/Asn"]
    get:
      operationId: listLeaks
      summary: The watched routes that have a proven leak now, by prefix
      parameters:
        - $ref: "#/components/parameters/Incident"
        - $ref: "#/components/parameters/Leaker"
        - $ref: "#/components/parameters/Neighbor"
        - $ref: "#/components/parameters/Prefix"
        - $ref: "#/components/parameters/Cursor"
        - {name: limit, in: query, description: A page of long paths ends earlier, schema: {type: integer, minimum: 1, maximum: 5000, default: 100}}
      responses:
        "200":
          description: One page
          content:
            application/json:
              schema:
                type: object
                required: [routes, next_cursor]
                properties:
                  routes: {type: array, items: {$ref: "#/components/schemas/LeakedRoute"}}
                  next_cursor: {type: string, nullable: true}
        default: {$ref: "#/components/responses/Error"}
  /v1/networks/{asn}/undecided:
    parameters: [$ref: "#/components/parameters/Asn"]
    get:
      operationId: listUndecidedRoutes
      summary: The watched routes that are neither valid nor invalid, by reason, and the non-members whose answers they lack
      parameters:
        - {name: limit, in: query, description: The most paths of each reason and the most non-members, schema: {type: integer, minimum: 0, maximum: 5000, default: 10}}
      responses:
        "200":
          description: Both lists are in descending order of their counts
          content:
            application/json:
              schema:
                type: object
                required: [watched_route_count, undecided_route_count, reasons, non_members]
                properties:
                  watched_route_count: {type: integer, format: int64}
                  undecided_route_count: {type: integer, format: int64}
                  reasons:
                    type: array
                    items:
                      type: object
                      properties:
                        reason: {type: string}
                        route_count: {type: integer, format: int64}
                        paths:
                          type: array
                          items:
                            allOf:
                              - $ref: "#/components/schemas/Update"
                              - {type: object, properties: {route_count: {type: integer, format: int64}, leak_proven: {type: boolean}}}
                  non_members:
                    type: array
                    items:
                      type: object
                      properties:
                        asn: {$ref: "#/components/schemas/Asn"}
                        decided_route_count: {type: integer, format: int64, description: The routes that lack no other network's answer}
                        route_count: {type: integer, format: int64, description: The routes with an unproven hop that lacks its answer}
        default: {$ref: "#/components/responses/Error"}
  /v1/networks/{asn}/incidents/evidence:
    parameters: [$ref: "#/components/parameters/Asn"]
    get:
      operationId: getIncidentEvidence
      summary: The proofs that the node saved when an incident started
      parameters: [{name: incident, in: query, required: true, schema: {type: integer}}]
      responses:
        "200":
          description: One result, for audit
          content: {application/json: {schema: {$ref: "#/components/schemas/Result"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/networks/{asn}/incidents:
    parameters: [$ref: "#/components/parameters/Asn"]
    get:
      operationId: listIncidents
      summary: Present and past leaks, grouped by leaker and link, newest first
      parameters:
        - {name: state, in: query, schema: {type: string, enum: [open, ended]}}
        - {name: open_first, in: query, description: Sorts the open incidents before the ended ones, schema: {type: boolean}}
        - $ref: "#/components/parameters/Incident"
        - $ref: "#/components/parameters/Leaker"
        - $ref: "#/components/parameters/Neighbor"
        - $ref: "#/components/parameters/Prefix"
        - $ref: "#/components/parameters/Cursor"
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
      responses:
        "200":
          description: One page
          content:
            application/json:
              schema:
                type: object
                required: [incidents, next_cursor]
                properties:
                  incidents: {type: array, items: {$ref: "#/components/schemas/Incident"}}
                  next_cursor: {type: string, nullable: true}
        default: {$ref: "#/components/responses/Error"}
  /v1/networks/{asn}/reports:
    parameters: [$ref: "#/components/parameters/Asn"]
    get:
      operationId: listReports
      summary: What other members claim about leaks that concern this network (operator)
      parameters: [$ref: "#/components/parameters/AllowOutdated"]
      responses:
        "200":
          description: The present reports, oldest first
          content:
            application/json:
              schema:
                type: object
                properties:
                  reports:
                    type: array
                    items:
                      type: object
                      properties:
                        kind: {type: string, enum: [accused, neighbor, origin, customer], description: "What this network is to the leak, or customer if its policy omits the sender"}
                        sender: {$ref: "#/components/schemas/Asn"}
                        accused: {$ref: "#/components/schemas/Asn"}
                        prefix: {type: string, nullable: true}
                        since: {type: string, format: date-time}
        default: {$ref: "#/components/responses/Error"}
  /v1/networks/{asn}/events:
    parameters: [$ref: "#/components/parameters/Asn"]
    get:
      operationId: getEvents
      summary: Streams when a watched route begins and ceases to leak
      parameters:
        - {name: recent, in: query, description: Earlier events to send first, schema: {type: integer, minimum: 0, maximum: 131072, default: 0}}
        - {name: follow, in: query, description: Whether to go on with new events, schema: {type: boolean, default: true}}
      responses:
        "200":
          description: One event a line
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/Event"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/networks/{asn}/policy:
    parameters: [$ref: "#/components/parameters/Asn"]
    get:
      operationId: getPolicy
      summary: The committed policy (operator)
      parameters: [$ref: "#/components/parameters/AllowOutdated"]
      responses:
        "200":
          description: The policy and its epoch
          content: {application/json: {schema: {$ref: "#/components/schemas/Policy"}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: replacePolicy
      summary: Replaces all three lists (operator)
      parameters: [$ref: "#/components/parameters/DryRun", $ref: "#/components/parameters/Force", $ref: "#/components/parameters/Limit", $ref: "#/components/parameters/ExpectedVersion"]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Policy"}}}
      responses:
        "200": {$ref: "#/components/responses/PolicyReport"}
        "409": {$ref: "#/components/responses/PolicyRefusal"}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: changePolicy
      summary: Edits the lists atomically; an omitted list stays as it is (operator)
      parameters: [$ref: "#/components/parameters/DryRun", $ref: "#/components/parameters/Force", $ref: "#/components/parameters/Limit", $ref: "#/components/parameters/ExpectedVersion"]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/PolicyChange"}}}
      responses:
        "200": {$ref: "#/components/responses/PolicyReport"}
        "409": {$ref: "#/components/responses/PolicyRefusal"}
        default: {$ref: "#/components/responses/Error"}
  /v1/networks/{asn}/policy/history:
    parameters: [$ref: "#/components/parameters/Asn"]
    get:
      operationId: getPolicyHistory
      summary: The last 20 policies, newest first (operator)
      parameters: [$ref: "#/components/parameters/AllowOutdated"]
      responses:
        "200":
          description: The versions
          content:
            application/json:
              schema:
                type: object
                properties:
                  asn: {$ref: "#/components/schemas/Asn"}
                  versions:
                    type: array
                    items:
                      type: object
                      properties:
                        version: {type: integer, format: int64}
                        changed: {type: string, format: date-time, nullable: true, description: Null for an imported policy}
                        providers: {$ref: "#/components/schemas/Asns"}
                        peers: {$ref: "#/components/schemas/Asns"}
                        customers: {$ref: "#/components/schemas/Asns"}
        default: {$ref: "#/components/responses/Error"}
  /v1/networks/{asn}/policy/rollback:
    parameters: [$ref: "#/components/parameters/Asn"]
    post:
      operationId: rollBackPolicy
      summary: Commits the lists of an earlier version as a new one (operator)
      parameters:
        - {name: version, in: query, required: true, schema: {type: integer, format: int64}}
        - $ref: "#/components/parameters/DryRun"
        - $ref: "#/components/parameters/Force"
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/ExpectedVersion"
      responses:
        "200": {$ref: "#/components/responses/PolicyReport"}
        "409": {$ref: "#/components/responses/PolicyRefusal"}
        default: {$ref: "#/components/responses/Error"}
  /v1/networks/{asn}/conflict:
    parameters: [$ref: "#/components/parameters/Asn"]
    get:
      operationId: compareRecords
      summary: How this host's record differs from the log's, in the state conflict (operator)
      responses:
        "200":
          description: The differences; none in any other state
          content:
            application/json:
              schema:
                type: object
                properties:
                  asn: {$ref: "#/components/schemas/Asn"}
                  state: {type: string}
                  differences:
                    type: array
                    items:
                      type: object
                      description: Both lists are empty for a secret
                      properties:
                        field: {type: string}
                        only_host: {type: array, items: {type: string}}
                        only_log: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/networks/{asn}/conflict/resolve:
    parameters: [$ref: "#/components/parameters/Asn"]
    post:
      operationId: resolveConflict
      summary: Keeps one of the two records whole, and counts the budget as spent (operator)
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [keep], properties: {keep: {type: string, enum: [host, log]}}}}}
      responses:
        "200":
          description: The epoch and the policy's version afterwards
          content: {application/json: {schema: {type: object, properties: {asn: {type: integer}, epoch: {type: integer}, version: {type: integer, format: int64}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/networks/{asn}/policy/suggestion:
    parameters: [$ref: "#/components/parameters/Asn"]
    get:
      operationId: suggestPolicy
      summary: The policy that the watched routes and their stated roles imply (operator)
      responses:
        "200":
          description: The suggestion; nothing is committed
          content: {application/json: {schema: {$ref: "#/components/schemas/PolicySuggestion"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/networks/{asn}/budget:
    parameters: [$ref: "#/components/parameters/Asn"]
    get:
      operationId: getBudget
      summary: What is spent, and by whom (operator)
      parameters: [$ref: "#/components/parameters/AllowOutdated"]
      responses:
        "200": {$ref: "#/components/responses/Budget"}
        default: {$ref: "#/components/responses/Error"}
  /v1/networks/{asn}/sealing/enable:
    parameters: [$ref: "#/components/parameters/Asn"]
    post:
      operationId: enableSealing
      summary: Commits an epoch with sealed answers (operator)
      parameters: [$ref: "#/components/parameters/Force"]
      description: Read the tokens again afterwards, and load their second halves into the routers.
      responses:
        "200": {$ref: "#/components/responses/Epoch"}
        default: {$ref: "#/components/responses/Error"}
  /v1/networks/{asn}/sealing/disable:
    parameters: [$ref: "#/components/parameters/Asn"]
    post:
      operationId: disableSealing
      summary: Commits an epoch without sealed answers (operator)
      parameters: [$ref: "#/components/parameters/Force"]
      description: Read the tokens again afterwards, and load them into the routers without the second halves.
      responses:
        "200": {$ref: "#/components/responses/Epoch"}
        default: {$ref: "#/components/responses/Error"}
  /v1/networks/{asn}/policy/reset-claim:
    parameters: [$ref: "#/components/parameters/Asn"]
    post:
      operationId: resetProviderClaim
      summary: Commits an epoch that excludes providers outside the directory (operator)
      parameters: [$ref: "#/components/parameters/Force"]
      responses:
        "200": {$ref: "#/components/responses/Epoch"}
        default: {$ref: "#/components/responses/Error"}
  /v1/networks/{asn}/budget/reset:
    parameters: [$ref: "#/components/parameters/Asn"]
    post:
      operationId: resetBudget
      summary: Refills the limits and forgets the guesses (operator)
      responses:
        "200": {$ref: "#/components/responses/Budget"}
        default: {$ref: "#/components/responses/Error"}
  /v1/networks/{asn}/budget/block:
    parameters: [$ref: "#/components/parameters/Asn"]
    post:
      operationId: blockQuerier
      summary: Refuses every question of one querier (operator)
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Querier"}}}
      responses:
        "200": {$ref: "#/components/responses/Budget"}
        default: {$ref: "#/components/responses/Error"}
  /v1/networks/{asn}/budget/unblock:
    parameters: [$ref: "#/components/parameters/Asn"]
    post:
      operationId: unblockQuerier
      summary: Ends the block of one querier (operator)
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Querier"}}}
      responses:
        "200": {$ref: "#/components/responses/Budget"}
        default: {$ref: "#/components/responses/Error"}
  /v1/networks/{asn}/budget/settings:
    parameters: [$ref: "#/components/parameters/Asn"]
    put:
      operationId: setBudgetSettings
      summary: Overrides the configured limits (operator)
      parameters: [$ref: "#/components/parameters/Force"]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/BudgetSettings"}}}
      responses:
        "200": {$ref: "#/components/responses/Budget"}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: updateBudgetSettings
      summary: Overrides the given limits and keeps the others; null selects a default (operator)
      parameters: [$ref: "#/components/parameters/Force"]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/BudgetSettings"}}}
      responses:
        "200": {$ref: "#/components/responses/Budget"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: clearBudgetSettings
      summary: Returns to the configured limits (operator)
      parameters: [$ref: "#/components/parameters/Force"]
      responses:
        "200": {$ref: "#/components/responses/Budget"}
        default: {$ref: "#/components/responses/Error"}
  /v1/networks/{asn}/tokens:
    parameters: [$ref: "#/components/parameters/Asn"]
    get:
      operationId: getLinkTokens
      summary: The link token communities of each neighbor (operator)
      parameters: [$ref: "#/components/parameters/AllowOutdated"]
      responses:
        "200": {$ref: "#/components/responses/LinkTokens"}
        default: {$ref: "#/components/responses/Error"}
  /v1/networks/{asn}/tokens/rotate:
    parameters: [$ref: "#/components/parameters/Asn"]
    post:
      operationId: rotateTokenKey
      summary: Draws a new token key (operator)
      description: During an overlap, a repetition of its rotation changes nothing, and another one needs force or an overlap of 0.
      parameters: [$ref: "#/components/parameters/Force"]
      requestBody:
        required: false
        content: {application/json: {schema: {$ref: "#/components/schemas/Rotation"}}}
      responses:
        "200": {$ref: "#/components/responses/LinkTokens"}
        default: {$ref: "#/components/responses/Error"}
  /v1/networks/{asn}/enforcement:
    parameters: [$ref: "#/components/parameters/Asn"]
    get:
      operationId: getEnforcement
      summary: The mode, the limit, the exemptions and the counts of each BGP router
      parameters: [$ref: "#/components/parameters/AllowOutdated"]
      responses:
        "200": {$ref: "#/components/responses/Enforcement"}
        default: {$ref: "#/components/responses/Error"}
  /v1/networks/{asn}/enforcement/routes:
    parameters: [$ref: "#/components/parameters/Asn"]
    get:
      operationId: listRejectedRoutes
      summary: The routes that are rejected, would be, or are exempt
      parameters:
        - $ref: "#/components/parameters/Cursor"
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 5000, default: 100}}
      responses:
        "200": {$ref: "#/components/responses/RejectedRoutes"}
        default: {$ref: "#/components/responses/Error"}
  /v1/networks/{asn}/enforcement/filters:
    parameters: [$ref: "#/components/parameters/Asn"]
    get:
      operationId: getFilter
      summary: The import filter that denies the current leaks, in a router's language
      parameters:
        - {name: format, in: query, required: true, schema: {type: string, enum: [frr, bird, junos, iosxr, eos, sros, openbgpd]}}
        - {name: router, in: query, schema: {type: string}, description: The address of the router whose mode applies}
        - {name: after, in: query, schema: {type: string}, description: Waits up to 1 s while the filter has this version}
      responses:
        "200":
          description: The filter
          content: {application/json: {schema: {$ref: "#/components/schemas/Filter"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/networks/{asn}/enforcement/release:
    parameters: [$ref: "#/components/parameters/Asn"]
    post:
      operationId: releaseHolds
      summary: Ends the rejections that this host holds in the present log outage; needs no log (operator)
      responses:
        "200":
          description: The routers' sessions have been told
          content:
            application/json:
              schema:
                type: object
                required: [asn, released_count]
                properties:
                  asn: {$ref: "#/components/schemas/Asn"}
                  released_count: {type: integer, format: int64}
        default: {$ref: "#/components/responses/Error"}
  /v1/networks/{asn}/enforcement/mode:
    parameters: [$ref: "#/components/parameters/Asn"]
    put:
      operationId: setEnforcementMode
      summary: Sets the mode of one router or of all (operator)
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ModeChange"}}}
      responses:
        "200": {$ref: "#/components/responses/Enforcement"}
        default: {$ref: "#/components/responses/Error"}
  /v1/networks/{asn}/enforcement/limit:
    parameters: [$ref: "#/components/parameters/Asn"]
    put:
      operationId: setUnroutedPrefixLimit
      summary: Sets how many prefixes of a router may be left without a route (operator)
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/LimitChange"}}}
      responses:
        "200": {$ref: "#/components/responses/Enforcement"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: resetUnroutedPrefixLimit
      summary: Restores the default limit (operator)
      responses:
        "200": {$ref: "#/components/responses/Enforcement"}
        default: {$ref: "#/components/responses/Error"}
  /v1/networks/{asn}/enforcement/exemptions:
    parameters: [$ref: "#/components/parameters/Asn"]
    post:
      operationId: addExemption
      summary: Adds an exemption, or replaces one with the same conditions (operator)
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Exemption"}}}
      responses:
        "200": {$ref: "#/components/responses/Enforcement"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: removeExemption
      summary: Removes an exemption (operator)
      parameters:
        - {name: id, in: query, required: true, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Enforcement"}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    credential:
      type: http
      scheme: bearer
      description: The network's operator credential, or its router credential unless the summary says operator.
  parameters:
    Asn: {name: asn, in: path, required: true, schema: {$ref: "#/components/schemas/Asn"}}
    Role: {name: role, in: query, description: "The role for updates that state none. By default observer for a collector's record, and otherwise policy", schema: {oneOf: [$ref: "#/components/schemas/Role", {type: string, enum: [policy]}]}}
    Evidence: {name: evidence, in: query, description: Asks again and returns the proofs, schema: {type: boolean, default: false}}
    Incident: {name: incident, in: query, description: The id of one incident, schema: {type: integer}}
    Leaker: {name: leaker, in: query, schema: {$ref: "#/components/schemas/Asn"}}
    Neighbor: {name: neighbor, in: query, description: The first AS of the path, schema: {$ref: "#/components/schemas/Asn"}}
    Prefix: {name: prefix, in: query, description: "Matches this prefix and more specific ones, in present routes and in the example of an ended incident", schema: {type: string}}
    Cursor: {name: cursor, in: query, description: The next_cursor of the page before, schema: {type: string}}
    DryRun: {name: dry_run, in: query, description: Evaluates the change and commits nothing, schema: {type: boolean, default: false}}
    AllowOutdated: {name: allow_outdated, in: query, description: Reads the host's last record without a sync with the log, schema: {type: boolean, default: false}}
    ExpectedVersion: {name: expected_version, in: query, description: Refuses the change with status 409 unless the policy has this version; 0 for none, schema: {type: integer, format: int64}}
    Force: {name: force, in: query, description: Commits a change that has a refusal or whose bundle no relay takes, schema: {type: boolean, default: false}}
    Limit: {name: limit, in: query, description: The most routes that a dry run lists, schema: {type: integer, minimum: 0, maximum: 10000, default: 100}}
  responses:
    Epoch:
      description: The epoch that holds the change
      content: {application/json: {schema: {type: object, properties: {asn: {type: integer}, epoch: {type: integer}, replicated: {type: boolean, deprecated: true, description: Always true where present}}}}}
    Error:
      description: >-
        400 bad input, 401 no valid credential, 403 operator credential needed or foreign origin, 404 no such path or
        network, 405 wrong method, 413 body too large, 414 request line too long, 421 unknown host name, 429 too many
        requests or streams, 503 unavailable or out of memory quota.
      content:
        application/json:
          schema: {type: object, required: [error], properties: {error: {type: string}}}
    Health:
      description: Status 200 when ready and 503 otherwise
      content:
        application/json:
          schema:
            type: object
            required: [ready]
            properties:
              ready: {type: boolean}
    Result:
      description: The verdict with its explanation
      content: {application/json: {schema: {$ref: "#/components/schemas/Result"}}}
    PolicyReport:
      description: Sent once the log has acknowledged the change. After status 503 the change may still take effect.
      content: {application/json: {schema: {$ref: "#/components/schemas/PolicyReport"}}}
    PolicyRefusal:
      description: The change would cut the network off, and nothing is changed. The body is the report of its dry run, with an error.
      content:
        application/json:
          schema:
            allOf:
              - $ref: "#/components/schemas/PolicyReport"
              - {type: object, required: [error], properties: {error: {type: string}}}
    Budget:
      description: The budget, after any change is durable
      content: {application/json: {schema: {$ref: "#/components/schemas/Budget"}}}
    LinkTokens:
      description: The tokens. The response to a rotation omits links.
      content: {application/json: {schema: {$ref: "#/components/schemas/LinkTokens"}}}
    Enforcement:
      description: The settings, and the BGP routers of this host
      content: {application/json: {schema: {$ref: "#/components/schemas/Enforcement"}}}
    RejectedRoutes:
      description: A page with the routes of one router
      content: {application/json: {schema: {$ref: "#/components/schemas/RejectedRoutes"}}}
  schemas:
    Mode: {type: string, enum: [enforce, report_only]}
    ModeChange:
      type: object
      required: [mode]
      properties:
        mode: {$ref: "#/components/schemas/Mode"}
        router: {type: string}
    LimitChange:
      type: object
      required: [max_unrouted_prefixes]
      properties:
        max_unrouted_prefixes: {type: integer, minimum: 0}
    Exemption:
      type: object
      required: [comment]
      properties:
        id: {type: string, readOnly: true}
        prefix: {type: string, nullable: true}
        max_length: {type: integer, nullable: true}
        origin: {type: integer, nullable: true}
        neighbor: {type: integer, nullable: true}
        leaker: {type: integer, nullable: true}
        comment: {type: string, maxLength: 500}
        expires: {type: string, nullable: true, description: "An RFC 3339 time; in a request also a duration, such as 36h, 7d or 2w"}
    Enforcement:
      type: object
      properties:
        asn: {$ref: "#/components/schemas/Asn"}
        mode: {$ref: "#/components/schemas/Mode"}
        router_modes: {type: object, additionalProperties: {$ref: "#/components/schemas/Mode"}}
        max_unrouted_prefixes: {type: integer}
        exemptions: {type: array, items: {$ref: "#/components/schemas/Exemption"}}
        replicated: {type: boolean, deprecated: true, description: Always true where present}
        may_be_outdated: {type: boolean, description: The log has not confirmed the settings in the last 25 s}
        routers: {type: array, items: {$ref: "#/components/schemas/RouterEnforcement"}}
        exemption_matches: {type: boolean, description: "After an addition, whether it covers a leak or a malformed route now"}
    RouterEnforcement:
      type: object
      properties:
        address: {type: string}
        mode: {$ref: "#/components/schemas/Mode"}
        leak_count: {type: integer}
        malformed_count: {type: integer}
        exempt_count: {type: integer}
        unrouted_prefix_count: {type: integer}
        is_over_limit: {type: boolean}
        missing_token_count: {type: integer}
        cluster_id: {type: string, nullable: true, description: Null unless it differs from the router id.}
        inheriting_aggregate: {type: string, nullable: true, description: An as-set aggregate without its route map. Leaks inside it stay in use.}
        suppresses_fib_pending: {type: boolean, description: Prefixes with only rejected routes keep them.}
        unfiltered_count: {type: integer, description: The leaks that an import filter should deny and does not.}
        wrongly_denied_count: {type: integer, description: The routes that an import filter denies and should not.}
    Filter:
      type: object
      properties:
        version: {type: string, description: Changes with the filter}
        is_fresh: {type: boolean, description: False while the log is stale and the patterns are only held}
        pattern_count: {type: integer}
        kept_route_count: {type: integer}
        connected_since: {type: string, nullable: true, description: When the router last began a session. It may have lost its filter then}
        mismatch_count: {type: integer, description: The routes that the router denies or accepts contrary to this filter}
        configuration: {type: string}
    RejectedRoutes:
      type: object
      properties:
        routes: {type: array, items: {$ref: "#/components/schemas/RejectedRoute"}}
        next_cursor: {type: string, nullable: true}
    RejectedRoute:
      type: object
      properties:
        router: {type: string}
        prefix: {type: string}
        as_path: {type: array, items: {$ref: "#/components/schemas/Asn"}}
        neighbor: {type: integer}
        cause: {type: string, enum: [leak, as_set, malformed_path]}
        leaker: {type: integer, nullable: true}
        action: {type: string, enum: [rejected, would_reject, exempt, over_limit, unconfirmed, still_in_use, not_in_filter]}
        exemption: {type: string, nullable: true}
        is_unrouted: {type: boolean}
        leak_held: {type: boolean, description: Whether it stays rejected without a proof while the log is stale}
    Asn: {type: integer, format: int64, minimum: 0, maximum: 4294967295}
    Asns: {type: array, items: {$ref: "#/components/schemas/Asn"}}
    Counts: {type: object, additionalProperties: {type: integer, format: int64}}
    Verdict: {type: string, enum: [valid, invalid, unknown, refused]}
    Role:
      type: string
      description: What the neighbor is to the verifier. Without one, the verifier's own policy decides.
      enum: [unspecified, customer, peer, provider, route_server, route_server_client, observer]
    Update:
      type: object
      description: Unknown fields are ignored.
      required: [as_path]
      properties:
        as_path:
          description: Neighbor first. A nested list is an AS_SET, and a string is a path as a router prints it.
          oneOf:
            - {type: array, items: {oneOf: [{$ref: "#/components/schemas/Asn"}, {$ref: "#/components/schemas/Asns"}]}}
            - {type: string}
        prefix: {type: string, example: 192.0.2.0/24}
        neighbor_role: {$ref: "#/components/schemas/Role"}
        neighbor_asn: {$ref: "#/components/schemas/Asn"}
        verifier: {$ref: "#/components/schemas/Asn"}
        large_communities: {type: array, items: {type: string, example: "64500:1:2"}}
    Result:
      type: object
      required: [verdict, reason, ramp_check, leak_proven, hops]
      properties:
        verdict: {$ref: "#/components/schemas/Verdict"}
        reason:
          type: string
          nullable: true
          enum: [null, route_leak, peering_unconfirmed, role_conflict, neighbor_unlisted, no_commitment, unreachable,
                 timeout, bad_proof, budget_exceeded, stale_log, overloaded, malformed_path]
        ramp_check: {$ref: "#/components/schemas/Verdict"}
        leak_proven: {type: boolean, description: "The answers prove a leak, whatever the missing ones would say"}
        leak_held: {type: boolean, description: "Of a watched route: its leak was proven when the log became stale, and it stays rejected"}
        lacks_link_token: {type: boolean, description: Present if a link token could decide the route}
        role: {type: string, description: "The neighbor's role as used, or unlisted; absent in a batch"}
        hops: {type: array, description: From the origin to the verifier, items: {$ref: "#/components/schemas/Hop"}}
        detail: {type: string, description: The cause of a refusal}
        evidence: {type: array, items: {$ref: "#/components/schemas/Evidence"}}
        explanation: {type: string, description: Absent in a batch}
        leak_hop: {type: integer, description: The index in hops of the first leak; absent in a batch}
        leak_hops: {type: array, description: The indexes of all leaks, items: {type: integer}}
        leaker: {$ref: "#/components/schemas/Asn"}
        possibly_incomplete_policies: {$ref: "#/components/schemas/Asns"}
        version: {type: integer, description: "The evidence format. With verifier and the fields of the Update, without its communities: from verify, and from a batch with evidence"}
        time: {type: string, format: date-time, description: "This and the next three fields: only from verify"}
        unanswered: {$ref: "#/components/schemas/Asns"}
        non_members: {$ref: "#/components/schemas/Asns"}
        advice: {type: string, nullable: true, description: What to do about an unknown verdict}
    Hop:
      type: object
      required: [from, to, type, citations]
      properties:
        from: {$ref: "#/components/schemas/Asn"}
        to: {$ref: "#/components/schemas/Asn"}
        type: {type: string, enum: [unproven, up, down, peer, unlisted]}
        citations:
          type: array
          items:
            type: object
            description: What one end of the hop has committed about the other.
            required: [asn, epoch, answer]
            properties:
              asn: {$ref: "#/components/schemas/Asn"}
              epoch: {type: integer}
              answer: {type: string, enum: [provider, not_provider, peer]}
        aspa_citations:
          type: array
          description: What the public ASPA record of an end that is no member says about the other
          items:
            type: object
            properties:
              asn: {$ref: "#/components/schemas/Asn"}
              answer: {type: string, enum: [provider, not_provider]}
    Evidence:
      type: object
      required: [asn, epoch, subject, opening]
      properties:
        asn: {$ref: "#/components/schemas/Asn"}
        epoch: {type: integer}
        subject: {$ref: "#/components/schemas/Asn"}
        opening: {type: string, format: byte}
        peer_key: {type: string, format: byte}
    LeakedRoute:
      allOf:
        - $ref: "#/components/schemas/Update"
        - $ref: "#/components/schemas/Result"
        - type: object
          required: [incident, since, session, neighbor]
          properties:
            incident: {type: integer, format: int64}
            since: {type: string, format: date-time}
            session: {type: string, description: The router session or stream client that announced the route}
            action: {type: string, enum: [rejected, would_reject, exempt, over_limit, unconfirmed, still_in_use, not_in_filter], description: In the listing of a BGP router's route}
            exemption: {type: string, nullable: true}
            neighbor: {$ref: "#/components/schemas/Asn"}
    Incident:
      type: object
      properties:
        id: {type: integer, format: int64}
        verifier: {$ref: "#/components/schemas/Asn"}
        leaker: {$ref: "#/components/schemas/Asn"}
        receiver: {$ref: "#/components/schemas/Asn"}
        start: {type: string, format: date-time}
        end: {type: string, format: date-time, nullable: true, description: Null while the incident is open}
        state:
          type: string
          enum: [leaking, held, unknown, ended]
          description: Unknown if a session was lost or the proof has lapsed, so that a router may still use the leak
        leak_held: {type: boolean, description: Whether a route is rejected without a proof while the log is stale}
        prefix_count: {type: integer, description: The distinct prefixes that leak now}
        peak_prefix_count: {type: integer}
        route_count: {type: integer}
        neighbors: {$ref: "#/components/schemas/Asns"}
        example:
          type: object
          properties:
            route: {$ref: "#/components/schemas/Update"}
            explanation: {type: string}
            is_leaker_certain: {type: boolean, description: False if another network of the path may be the cause}
            possibly_incomplete_policies: {$ref: "#/components/schemas/Asns"}
            evidence: {type: array, description: The two hops that prove the leak, items: {$ref: "#/components/schemas/Hop"}}
    Event:
      oneOf:
        - allOf:
            - $ref: "#/components/schemas/LeakedRoute"
            - type: object
              required: [type, sequence, time]
              properties:
                type: {type: string, enum: [leak, leak_held, leak_end]}
                may_still_leak: {type: boolean, description: Present if leak_end follows a lost session or a lapsed proof}
                sequence: {type: integer, format: int64, description: Counts from 1 at each start of the host}
                time: {type: string, format: date-time}
        - allOf:
            - $ref: "#/components/schemas/Update"
            - $ref: "#/components/schemas/Result"
            - type: object
              required: [type, sequence, time, session]
              properties:
                type: {type: string, enum: [malformed]}
                sequence: {type: integer, format: int64}
                time: {type: string, format: date-time}
                session: {type: string}
        - type: object
          required: [type, missed_count]
          properties:
            type: {type: string, enum: [gap]}
            missed_count: {type: integer, format: int64}
    Policy:
      type: object
      required: [providers, peers, customers]
      properties:
        asn: {$ref: "#/components/schemas/Asn"}
        epoch: {type: integer, readOnly: true}
        version: {type: integer, format: int64, readOnly: true, description: Rises with each change of any list}
        providers: {$ref: "#/components/schemas/Asns"}
        peers: {$ref: "#/components/schemas/Asns"}
        customers: {$ref: "#/components/schemas/Asns"}
    PolicyChange:
      type: object
      description: Each list is replaced, then shortened, then extended. An unknown field is an error.
      properties:
        asn: {$ref: "#/components/schemas/Asn"}
        providers: {$ref: "#/components/schemas/Asns"}
        peers: {$ref: "#/components/schemas/Asns"}
        customers: {$ref: "#/components/schemas/Asns"}
        add_providers: {$ref: "#/components/schemas/Asns"}
        add_peers: {$ref: "#/components/schemas/Asns"}
        add_customers: {$ref: "#/components/schemas/Asns"}
        remove_providers: {$ref: "#/components/schemas/Asns"}
        remove_peers: {$ref: "#/components/schemas/Asns"}
        remove_customers: {$ref: "#/components/schemas/Asns"}
    PolicyReport:
      type: object
      required: [asn, epoch, dry_run, changes, counts]
      properties:
        asn: {$ref: "#/components/schemas/Asn"}
        epoch: {type: integer, description: The new epoch; the current one for a dry run or if only customers change}
        version: {type: integer, format: int64, description: The new version; the current one for a dry run}
        dry_run: {type: boolean}
        replicated: {type: boolean, deprecated: true, description: Always true where present}
        changes: {$ref: "#/components/schemas/PolicyChange"}
        counts: {$ref: "#/components/schemas/Counts"}
        watched_route_count: {type: integer, format: int64}
        changed_route_count: {type: integer, format: int64}
        changed_routes:
          type: array
          items:
            allOf:
              - $ref: "#/components/schemas/Update"
              - type: object
                required: [before, after]
                properties:
                  before: {$ref: "#/components/schemas/Verdict"}
                  after: {$ref: "#/components/schemas/Verdict"}
                  leak_before: {type: boolean, description: Whether routers reject the route as a proven or held leak}
                  leak_after: {type: boolean}
        refusal: {type: string, nullable: true, description: "In a dry run, why the change needs force"}
        exposed_route_group_count: {type: integer}
        exposed_route_groups:
          type: array
          description: In a dry run, the routes of this network that others would see as leaks, since the policy omits provider
          items:
            type: object
            properties:
              provider: {$ref: "#/components/schemas/Asn"}
              kind: {type: string, enum: [originated, from_customer, to_customers]}
              as_path: {$ref: "#/components/schemas/Asns"}
              route_count: {type: integer, format: int64, nullable: true}
    PolicySuggestion:
      type: object
      properties:
        policy: {$ref: "#/components/schemas/Policy"}
        changes: {$ref: "#/components/schemas/PolicyChange"}
        absent_neighbors: {$ref: "#/components/schemas/Asns"}
        neighbors:
          type: array
          items:
            type: object
            properties:
              asn: {$ref: "#/components/schemas/Asn"}
              roles: {type: array, items: {$ref: "#/components/schemas/Role"}}
              route_count: {type: integer, format: int64}
              relation: {type: string, enum: [none, provider, peer, customer], description: In the committed policy}
    Querier: {type: object, required: [querier], properties: {querier: {$ref: "#/components/schemas/Asn"}}}
    Rotation:
      type: object
      properties:
        overlap_seconds: {type: integer, format: int64, default: 604800, description: How long the previous tokens work}
    BudgetSettings:
      type: object
      properties:
        guess_limit: {type: integer, minimum: 0}
        querier_guess_limit: {type: integer, minimum: 1}
        public_threshold: {type: integer, minimum: 0, deprecated: true, description: Ignored in a request and 0 in a response}
        disclosure_limit: {type: integer, nullable: true}
        open_peerings: {type: boolean}
    Budget:
      type: object
      properties:
        asn: {$ref: "#/components/schemas/Asn"}
        status: {type: string, enum: [open, near_limit, exhausted, tokens_only, checkpoint_overdue]}
        settings: {$ref: "#/components/schemas/BudgetSettings"}
        has_settings_override: {type: boolean}
        replicated: {type: boolean, deprecated: true, description: Always true where present}
        spent_guess_count: {type: integer}
        effective_guess_limit: {type: integer}
        disclosed_count: {type: integer}
        public_subject_count: {type: integer, deprecated: true, description: Always 0}
        refused_count: {type: integer, format: int64}
        blocked_queriers: {$ref: "#/components/schemas/Asns"}
        queriers:
          type: array
          items:
            type: object
            properties:
              asn: {$ref: "#/components/schemas/Asn"}
              is_exhausted: {type: boolean}
              subjects: {$ref: "#/components/schemas/Asns"}
    LinkTokens:
      type: object
      properties:
        asn: {$ref: "#/components/schemas/Asn"}
        overlap_end: {type: string, format: date-time, nullable: true}
        is_repetition: {type: boolean, description: "In the response to a rotation: whether it repeated the last one, and drew no key"}
        replicated: {type: boolean, deprecated: true, description: Always true where present}
        links:
          type: array
          items:
            type: object
            properties:
              neighbor: {$ref: "#/components/schemas/Asn"}
              import_community: {type: string}
              import_second_community: {type: string, description: Present only while sealing is enabled}
              export_community: {type: string}
              export_second_community: {type: string, description: Present only while sealing is enabled}
    NetworkStatus:
      type: object
      properties:
        asn: {$ref: "#/components/schemas/Asn"}
        access: {type: string, enum: [router, operator]}
        state: {type: string, example: ready}
        epoch: {type: integer, description: 0 while the node has no commitment that it can open}
        operator_action: {type: string, nullable: true}
        received_questions: {type: integer, format: int64}
        leak_count: {type: integer, format: int64, description: The watched routes that have a proven or held leak now}
        held_leak_count: {type: integer, format: int64, description: Those of them that are only held}
        unindexed_leak_count: {type: integer, format: int64, description: Those of them that no listing shows}
        open_incident_count: {type: integer}
        unknown_incident_count: {type: integer, description: Those of them without a listed route}
        blocked_hops:
          type: array
          description: Refused questions of the last ten minutes whose answers could prove that a watched route leaks.
          maxItems: 1000
          items:
            type: object
            properties:
              asn: {type: integer, format: int64}
              subject: {type: integer, format: int64}
        replicated: {type: boolean, deprecated: true, description: Always true where present}
        sealing:
          type: object
          properties:
            enabled: {type: boolean}
            sealed: {type: boolean, description: Whether the current commitment has sealed answers}
            suspended_by: {type: [string, "null"]}
            stored_relay_count: {type: integer, description: The relays of this host that hold the bundle}
            relay_count: {type: integer}
        warnings: {type: array, description: Routers that are down; for the operator also neighbors that the policy lacks, items: {type: string}}
        routers:
          type: array
          items:
            type: object
            properties:
              protocol: {type: string, enum: [bgp, bmp]}
              address: {type: string}
              is_established: {type: boolean}
              since: {type: string, format: date-time}
              route_count: {type: integer, format: int64}
        hosts:
          type: array
          description: Empty if the network has no standby
          items:
            type: object
            properties:
              address: {type: string, nullable: true, description: The name that standby add gave it}
              fingerprint: {type: string}
              is_local: {type: boolean}
              is_bound: {type: boolean, description: Whether it has started and so entered the directory}
    HostStatus:
      type: object
      properties:
        ready: {type: boolean}
        problems: {type: array, items: {type: string}}
        warnings: {type: array, items: {type: string}}
        host_fingerprint: {type: string}
        tls_only: {type: boolean}
        network_count: {type: integer}
        stalled_event_loop_count: {type: integer}
        log:
          type: object
          properties:
            usable: {type: boolean}
            sync_age_ms: {type: integer, format: int64, nullable: true}
            height: {type: integer, format: int64}
            listed_asn_count: {type: integer}
            member_count: {type: integer}
            host_count: {type: integer}
        network_states: {$ref: "#/components/schemas/Counts"}
        budget_states: {$ref: "#/components/schemas/Counts"}
        transport:
          type: object
          properties:
            relays:
              type: array
              items:
                type: object
                properties: {address: {type: string}, is_connected: {type: boolean}, round_trip_millis: {type: integer}, lacks_memory: {type: boolean}}
            reachable_host_count: {type: integer}
            host_count: {type: integer}
            unreachable_network_count: {type: integer}
            rejected_message_count: {type: integer, format: int64}
        leak_report_count: {type: integer, description: The present reports of other members}
        cache_failed: {type: boolean, description: Whether the data directory lacks a record that is in effect}
        routers: {$ref: "#/components/schemas/Counts"}
        aspa:
          type: object
          properties:
            state: {type: string, enum: ["off", current, stale, missing]}
            record_count: {type: integer}
            age_seconds: {type: integer, format: int64, nullable: true}
            error: {type: string, nullable: true}
        leaks:
          type: object
          properties:
            current: {$ref: "#/components/schemas/Counts"}
            started_incident_count: {type: integer, format: int64}
            failed_notification_count: {type: integer, format: int64}
            webhook_error: {type: string, nullable: true}
            history_error: {type: string, nullable: true}
        statistics: {type: object, description: The counters that /metrics exports}
