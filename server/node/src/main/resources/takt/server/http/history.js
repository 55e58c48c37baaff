// Reads the chosen job's batches and rejects. They come from the workers, so nothing else waits for them.

/** @import { Batch, JobStatus, Reject } from './answers' */
import { delayMs, isLate } from './charts.js';
import { get } from './cluster.js';

export const ROWS = 8;
const KEPT_BATCHES = 600;
const REJECTS_EVERY_MS = 5000;

/** What is known of one job beyond the overview. */
export class JobHistory {
  /** @type {Batch[]} */
  batches = [];
  /** @type {Batch[]} */
  late = [];
  /** @type {Reject[]} */
  rejects = [];
  batchesProblem = '';
  rejectsProblem = '';

  /** Whether earlier batches have yet to be searched for rejects. */
  searches = true;

  #busy = false;
  #rejectsDueMs = 0;

  /** The batches that have been searched, and how many rejects the job had after the last. */
  #searched = { from: Number.POSITIVE_INFINITY, through: -1, rejects: 0 };

  /** @param {string} id */
  constructor(id) {
    this.id = id;
  }

  /**
   * Does nothing while an earlier call is under way.
   * @param {JobStatus} job
   */
  async update(job) {
    if (!this.#busy) {
      this.#busy = true;
      /** @param {Promise<void>} work */
      const problemOf = (work) => work.then(() => '').catch((error) => error.message);
      [this.batchesProblem, this.rejectsProblem] = await Promise.all([
        problemOf(this.#fetchBatches(job)),
        problemOf(this.#fetchRejects(job)),
      ]);
      this.#busy = false;
    }
  }

  /** @param {JobStatus} job */
  async #fetchBatches(job) {
    const next = (this.batches.at(-1)?.batch ?? -1) + 1;
    const from = Math.max(next, job.first_kept_batch, job.committed_batch + 1 - KEPT_BATCHES);
    if (from <= job.committed_batch) {
      const response = await get(
        `/v1/jobs/${job.name}/batches?format=json&from_batch=${from}&through_batch=${job.committed_batch}`,
      );
      const lines = (await response.text()).split('\n').slice(0, -1);
      const fresh = lines.map((line) => JSON.parse(line));
      this.batches = [...(from === next ? this.batches : []), ...fresh].slice(-KEPT_BATCHES);
      // The worst of the timeline's, or while that has none, the last that it had.
      const late = this.batches.filter(isLate).sort((a, b) => delayMs(b) - delayMs(a));
      this.late = late.length > 0 ? late.slice(0, ROWS) : this.late;
    }
  }

  /**
   * Gets new rejects if there are any, and otherwise goes a step back until the list is full.
   * @param {JobStatus} job
   */
  async #fetchRejects(job) {
    const searched = this.#searched;
    const first = Math.max(searched.through + 1, job.first_kept_batch);
    if (job.rejects > searched.rejects && first <= job.committed_batch && Date.now() >= this.#rejectsDueMs) {
      const from = await this.#sample(job, first, job.committed_batch);
      this.#rejectsDueMs = Date.now() + REJECTS_EVERY_MS;
      searched.from = from > first ? from : Math.min(from, searched.from);
      searched.through = job.committed_batch;
      searched.rejects = job.rejects;
    } else if (this.searches && searched.through >= 0 && searched.from > job.first_kept_batch) {
      searched.from = await this.#sample(job, job.first_kept_batch, searched.from - 1);
    }
    this.searches = this.rejects.length < Math.min(ROWS, job.rejects) && searched.from > job.first_kept_batch;
  }

  /**
   * Returns the first batch that the coordinator has searched.
   * @param {JobStatus} job
   * @param {number} from
   * @param {number} through
   */
  async #sample(job, from, through) {
    /** @type {{from_batch: number, rejects: Reject[]}} */
    const sample = await (await get(`/page/rejects/${job.name}?from_batch=${from}&through_batch=${through}`)).json();
    const others = this.rejects.filter((each) => each.batch < sample.from_batch || each.batch > through);
    this.rejects = [...sample.rejects, ...others].sort((a, b) => b.batch - a.batch).slice(0, ROWS);
    return sample.from_batch;
  }
}
