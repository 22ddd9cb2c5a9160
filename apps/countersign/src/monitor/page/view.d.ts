// The shapes of /view.json and /search.json, which view.rs and search.rs write.

export type Health = "ok" | "warning" | "critical" | "unknown";
export type Safety = "safe" | "no-margin" | "unknown" | "at-risk" | "may-be-lost";

export interface View {
  cluster: string;
  health: Health;
  current: boolean;
  problems: Problem[];
  state: State | null;
  log: Log;
}

export interface Advice {
  summary: string;
  effect: string;
  safety: Safety;
  data: string;
  next: string;
}

export interface Problem extends Advice {
  severity: Health;
  code: string;
  confirmed: boolean;
  detail: string;
}

export interface State {
  time_ms: number;
  ranges: number;
  under_replicated: number;
  short_of_racks: number;
  log_height: number;
  coordinator: string | null;
  repair: Repair;
  history: Point[];
  nodes: StorageNode[];
  others: { name: string; role: string; live: boolean; version: string | null }[];
  at_risk: RangeAtRisk[];
  hot: { range: number; leader: string; per_second: number }[];
  locks: { waiting: number; oldest_ms: number; oldest_range: number | null; deciding_range: number | null };
  feed_lag_ms: number | null;
  alert_count: number;
  alerts: Alert[];
}

export interface Repair {
  stage: "idle" | "waiting" | "held" | "blocked" | "stalled" | "copying" | "recovering" | "balancing";
  ranges_left: number;
  moves_done: number;
  bytes_done: number;
  bytes_left: number;
  bytes_per_s: number;
  seconds_left: number | null;
  seconds_to_death: number | null;
}

export interface Rates {
  reads: number;
  writes: number;
  refused: number;
  copied_bytes: number;
  commit_ms: number;
}

export interface Point extends Rates {
  time_ms: number;
  under_replicated: number;
}

export interface StorageNode {
  name: string;
  rack: string;
  state: "live" | "suspect" | "dead" | "draining";
  copies: number;
  drifting: boolean;
  held: boolean;
  drained: boolean;
  silent_ms: number;
  heard: Heard | null;
  rates: Rates | null;
}

export interface Heard {
  leaders: number;
  unready: number;
  disk_full: boolean;
  stored_bytes: number;
  free_bytes: number;
  slow: boolean;
  sync_ms: number;
  paused_percent: number;
  unreachable_from: string[];
  version: string | null;
}

export interface Span {
  start: string;
  end: string | null;
}

export interface RangeAtRisk {
  range: number;
  span: Span;
  has_majority: boolean;
  healthy: string[];
  unhealthy: string[];
  behind: string[];
}

export interface Alert {
  recent: boolean;
  kind: string;
  accusation: boolean;
  culprit: string | null;
  count: number;
  first_seen_ms: number;
  last_seen_ms: number;
  detail: string;
  range: number | null;
  reporters: string[];
  witness: string;
  evidence: "proven" | "signed" | "attested" | null;
  signers: string[];
  ended: boolean;
  advice: Advice;
}

export interface Log {
  height: number;
  violation: string | null;
  blocks: Block[];
  crowded: [range: number, Place][];
}

export interface Place {
  span: Span;
  voters: string[];
  moving_to: string | null;
}

export interface Block {
  height: number;
  time_ms: number;
  hash: string;
  signed_by: string[];
  tally: Record<string, number>;
}

export interface Results {
  height: number;
  time_ms: number;
  subject: Subject;
  also: string[];
  total: number;
  skipped: number;
  page_size: number;
  records: LogRecord[];
  failure: string | null;
}

export type Subject =
  | {
      kind: "range";
      key: string | null;
      range: number;
      place: Place | null;
      successor: { range: number; merged: boolean } | null;
    }
  | {
      kind: "member";
      name: string;
      role: string;
      is_feeder: boolean;
      rack: string;
      address: string;
      standing: string;
      ranges: number[];
    }
  | { kind: "operator"; name: string; serving: boolean }
  | { kind: "rack"; name: string; nodes: string[]; crowded: number[] }
  | ({ kind: "block" } & Block)
  | { kind: "nothing"; reason: string };

export interface LogRecord {
  height: number;
  time_ms: number;
  action: string;
  ranges: number[];
  nodes: string[];
  detail: string;
  outcome: string;
  reason: string | null;
  proposed_by: string[];
  signed_by: string[];
  approval: LogRecord | null;
}
