# An incident ends only when its end was seen

## Problem

A model disabled BIRD's session with its node. The page, the command, the API and the webhook all said that the leak had ended, while the router used it.
A restart, a lapsed proof and a released hold are the same fault: the node lost sight of a route, and reported that as its end.

## Options

| Option | Why not |
|---|---|
| The page relabels ended incidents while something is down, as it did for the log | Three other interfaces stay wrong, and incidents that really ended are relabelled too |
| Keep a lost session's routes listed | A full table stays in memory for a router that may never return, and the routes may be long gone |
| **The incident keeps the names of its lost clients, and the verifier reports a lapse apart from an end** | Chosen. It costs one bit for each route, and a few names for each incident |

A lapse is a result that lacks an answer which the leak cited. The route stays watched, so its real end is seen later. A lost client is resolved when it reports the incident again,
or has been connected, with the log and a relay, for five hold-downs. End-of-RIB would be quicker, but BMP and the stream have no reliable one.

A stream client that has left cannot be told from a router that is down. Waiting for ever would fold next month's leak over that link into the old incident, with no `incident_started`.
So the node stops after an hour, and the state stays `unknown`. It sends no `incident_ended`, since nobody saw an end.

Stored incidents only gain optional fields. An open one of 0.4.0 waits for all configured routers.

## The page's other faults

They had one cause each, and two belonged in the node: durations and the check of an exemption's prefix now serve the page, the command and the API alike.
The example of an incident is chosen when it is reported, since deciding each path's certainty on arrival would slow a mass reset.
If no route has a certain leaker, that is one pass over the incident's routes after each change; not measured.

**Tests:** `LeakTrackerTest`, `LeakCommandsTest`, `PageTest`, `PageStateTest`, `ExemptionTest`.
