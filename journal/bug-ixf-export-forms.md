# `policy learn-peers` misread four forms of IX-F export

Found by a model: a second export in the stream was ignored, a member with a nested `vlan_list` was skipped, and the route server of schemas 0.4 to 0.7 became a peer.

**Cause.** The reader took one JSON value, and knew only the fields of schema 1.0.

**Fix.** It reads every export by itself, since `ixp_id` is local to one. It flattens nested lists, refuses a list of anything but objects, and knows the type `routeserver` and `service_type`.

**Test.** `IxfMemberListTest`.
