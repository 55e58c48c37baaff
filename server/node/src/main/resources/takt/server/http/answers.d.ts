// The parts of the HTTP API's answers that the page reads. Overview.java and JobStatus.java explain them.

export interface Overview {
  epoch: number;
  now_ms: number;
  workers: Worker[];
  jobs: Job[];
  events: Happening[];
}

export interface Worker {
  id: string;
  host: string;
  standing: string;
  load: number;
  state_bytes: number;
  table_bytes: number;
  disk: { stored_bytes: number; free_bytes: number };
}

export interface Job {
  status: JobStatus;
  stages: string[];
  paced: boolean;
  iterates: boolean;
  backlog_batches: number;
  backlog_records: number;
  waiting_for: string;
  group_size: number;
  checkpoint_started_at_ms: number;
  hot_key_groups: { group: number; worker: string; load: number; state_bytes: number }[];
}

export interface JobStatus {
  name: string;
  state: string;
  failure: string;
  waiting_for: string;
  counters: Record<string, number>;
  job: string;
  revision: number;
  source: string;
  sink: string;
  outputs: string[];
  attempt: string;
  batch_ms: number;
  committed_batch: number;
  first_batch: number;
  first_kept_batch: number;
  records: number;
  rejects: number;
  late_for_windows: number;
  silent_source: string;
  output_bytes: number;
  submitted_at_ms: number;
  archive?: { trouble: string };
  shadow?: { of: string };
  protection?: { state: 'protected' | 'missing' | 'off'; why: string };
}

export interface Member {
  id: string;
  role: string;
  address: string;
  alive: boolean;
  leader: boolean;
}

export interface Happening {
  at_ms: number;
  kind: string;
  job: string;
  text: string;
}

export interface Batch {
  batch: number;
  records: number;
  rejects: number;
  digest: string;
  closed_at_ms: number;
  committed_at_ms: number;
  longest_step: string;
  longest_step_ms: number;
}

export interface Reject {
  batch: number;
  partition: number;
  offset: number;
  reason: string | null;
  record: string | null;
}
