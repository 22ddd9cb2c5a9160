// The shapes of /view.json, which view.rs writes.

export type Health = "ok" | "warning" | "critical" | "unknown";

export interface View {
  cluster: string;
  health: Health;
  problems: Problem[];
  state: State | null;
  log: Log;
}

export interface Problem {
  severity: Health;
  code: string;
  summary: string;
  detail: string;
}

export interface State {
  time_ms: number;
  ranges: number;
  under_replicated: number;
  without_majority: number;
  moves_open: number;
  moves_per_minute: number;
  log_height: number;
  charter: number;
  coordinator: string | null;
  repair: { done: number; left: number; seconds_left: number | null };
  history: Point[];
  nodes: StorageNode[];
  others: { name: string; role: string; live: boolean }[];
  at_risk: RangeAtRisk[];
  hot: { range: number; leader: string; per_second: number }[];
  alert_count: number;
  alerts: Alert[];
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
  leaders: number;
  unready: number;
  disk_full: boolean;
  drifting: boolean;
  silent_ms: number;
  log_height: number;
  rates: Rates;
}

export interface RangeAtRisk {
  range: number;
  span: { start: string; end: string | null };
  has_majority: boolean;
  healthy: string[];
  unhealthy: string[];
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
}

export interface Log {
  height: number;
  violation: string | null;
  blocks: Block[];
}

export interface Block {
  height: number;
  time_ms: number;
  hash: string;
  signed_by: string[];
  tally: Record<string, number>;
  records: LogRecord[];
}

export interface LogRecord {
  action: string;
  ranges: number[];
  nodes: string[];
  detail: string;
  outcome: string;
  reason: string | null;
  proposed_by: string[];
}
