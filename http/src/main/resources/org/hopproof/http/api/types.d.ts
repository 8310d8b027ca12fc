// The parts of the API's responses that the page reads. openapi.yaml has all of them.

interface Session { asn: number; access?: string; credential: string }

/** The values of the verify form. */
interface Submission { id: string; text: string; role: string }

/** What keeps the node from seeing leaks. `limitation` is about the node and `sessionLimitation` about its routers: a clause, or "". */
interface RouteVisibility { limitation: string; sessionLimitation: string; downBgpAddresses: string[]; isCredentialUnconfirmed: boolean }

/** A line of a card: its name, its value, and the class that colors the value. */
type Row = [string, string, string?];

interface Alert { level: "invalid" | "unknown"; text: string }

interface Citation { asn: number; epoch?: number; answer: string }

interface Hop { from: number; to: number; type: string; citations: Citation[]; aspa_citations?: Citation[] }

interface Result extends Route {
  verdict: string;
  reason: string | null;
  leak_proven: boolean;
  hops: Hop[];
  leak_hops?: number[];
  explanation: string;
  time: string;
  unanswered: number[];
  non_members: number[];
  advice: string | null;
}

interface Route { prefix?: string; as_path: number[]; neighbor_role?: string; neighbor_asn?: number }

interface LeakedRoute extends Route { incident: number; session: string; since: string; leaker?: number; possibly_incomplete_policies?: number[]; leak_held: boolean; action?: string }

interface Incident {
  id: number;
  leaker: number;
  receiver: number;
  start: string;
  end: string | null;
  state: "leaking" | "held" | "unknown" | "ended";
  prefix_count: number;
  peak_prefix_count: number;
  neighbors: number[];
  example: { route: Route; explanation: string; is_leaker_certain: boolean; possibly_incomplete_policies?: number[]; evidence: Hop[] };
}

interface HostStatus {
  ready: boolean;
  problems: string[];
  warnings: string[];
  log: { usable: boolean; sync_age_ms: number | null; height: number; member_count: number };
  aspa: { state: string; record_count: number; age_seconds: number | null };
  transport: {
    relays: { address: string; is_connected: boolean; round_trip_millis: number }[];
    reachable_host_count: number;
    host_count: number;
    unreachable_network_count: number;
  };
}

interface NetworkStatus {
  asn: number;
  access: string;
  state: string;
  epoch: number;
  operator_action: string | null;
  warnings: string[];
  received_questions: number;
  leak_count: number;
  held_leak_count: number;
  open_incident_count: number;
  unknown_incident_count: number;
  routers: { protocol: string; address: string; is_established: boolean; route_count: number }[];
  hosts: { address: string | null; fingerprint: string; is_local: boolean; is_bound: boolean }[];
}

interface Budget {
  status: string;
  spent_guess_count: number;
  effective_guess_limit: number;
  refused_count: number;
  queriers: { asn: number; is_exhausted: boolean; subjects: number[] }[];
  blocked_queriers: number[];
}
