// Polls the HTTP API and draws the status page.

/** @import { Batch, Happening, Job, JobStatus, Member, Overview, Worker } from './answers' */
/** @import { Child } from './charts.js' */
import { clock, compact, delayMs, element, isEmpty, timeline } from './charts.js';
import { elsewhere, get } from './cluster.js';
import { clear, part, show } from './dom.js';
import { JobHistory, ROWS } from './history.js';

const POLL_MS = 1000;
const NODES_POLL_MS = 5000;
const STALLED_MS = 3000;
const SHORT_CHARACTERS = 80;
const FEW_WORKERS = 32;
const JOB_PARTS = ['job-name', 'job-trouble', 'tiles', 'counters', 'graph', 'timeline', 'late', 'hot', 'rejects'];

let seen = new JobHistory('');

/** Draws the chosen job by the latest overview. */
let redraw = () => {};

const whole = new Intl.NumberFormat('en').format;
/** @param {number} share */
const percent = (share) => `${(100 * share).toFixed(share < 0.1 ? 1 : 0)}%`;
/** @param {number} count */
const bytes = (count) =>
  count < 1e6
    ? `${whole(Math.round(count / 1e3))} kB`
    : count < 1e9
      ? `${(count / 1e6).toFixed(1)} MB`
      : `${(count / 1e9).toFixed(1)} GB`;
/** @param {number} ms */
const span = (ms) => (ms < 1000 ? `${Math.round(ms)} ms` : `${compact(ms / 1000)} s`);
/** @param {string} text */
const note = (text) => element('p', { class: 'faint' }, text);

/**
 * A long text opens with a click.
 * @param {string} text
 */
const foldable = (text) =>
  text.length <= SHORT_CHARACTERS
    ? text
    : element('details', {}, element('summary', {}, `${text.slice(0, SHORT_CHARACTERS)}…`), text);

/** The job that the address names, if any. */
const wanted = () => new URLSearchParams(location.search).get('job');

/**
 * @template Row
 * @typedef {[heading: string, content: (row: Row) => Child, kind?: string]} Column
 */

/**
 * @template Row
 * @param {Column<Row>[]} columns
 * @param {Row[]} rows
 * @param {string} otherwise shown when there are no rows
 * @param {(row: Row) => string} rowClass
 */
function table(columns, rows, otherwise, rowClass = () => '') {
  if (rows.length === 0) {
    return note(otherwise);
  }
  /** @type {(row: Row, column: Column<Row>) => Element} */
  const cell = (row, [, content, kind = '']) =>
    element(
      'td',
      kind.startsWith('long') ? { class: kind, title: String(content(row)) } : { class: kind },
      content(row),
    );
  return element(
    'table',
    {},
    element('tr', {}, ...columns.map(([heading, , kind = '']) => element('th', { class: kind }, heading))),
    ...rows.map((row) => element('tr', { class: rowClass(row) }, ...columns.map((column) => cell(row, column)))),
  );
}

/**
 * Those that need a look come first.
 * @param {Job} job
 */
const urgency = ({ status }) => (status.state === 'failed' ? 0 : status.state === 'running' ? 1 : 2);

/** @param {JobStatus} job */
function stateOf(job) {
  if (job.waiting_for) {
    return element('span', { class: 'waiting', title: job.waiting_for }, `${job.state}, waiting`);
  }
  return job.protection?.state === 'missing'
    ? element('span', { class: 'waiting', title: job.protection.why }, `${job.state}, not protected`)
    : element('span', { class: job.state }, job.state);
}

/** @type {(jobs: Job[], chosen: Job | undefined) => void} */
function drawJobs(jobs, chosen) {
  show(
    'jobs',
    table(
      [
        ['Name', (job) => element('a', { href: `?job=${encodeURIComponent(job.name)}` }, job.name)],
        ['State', stateOf],
        ['Code', (job) => job.job + (job.revision > 0 ? `, revision ${job.revision}` : '')],
        ['Source', (job) => (job.shadow ? `shadow of ${job.shadow.of}` : job.source), 'long'],
        ['Batch', (job) => whole(job.committed_batch), 'number'],
        ['Records', (job) => whole(job.records), 'number'],
        ['Rejects', (job) => whole(job.rejects), 'number'],
        ['Late for windows', (job) => whole(job.late_for_windows), 'number'],
        ['Output', (job) => bytes(job.output_bytes), 'number'],
      ],
      [...jobs].sort((a, b) => urgency(a) - urgency(b)).map((job) => job.status),
      "No jobs yet. Start one with 'takt submit'.",
      (job) => (job === chosen?.status ? 'chosen' : ''),
    ),
  );
}

/** @param {Worker[]} workers */
function drawWorkers(workers) {
  const few = workers.length <= FEW_WORKERS;
  /** @param {Worker} worker */
  const isDown = (worker) => worker.standing === 'down';
  part('heat').className = few ? 'few' : '';
  show(
    'heat',
    ...workers.map((worker) => {
      const state = isDown(worker) ? 'down' : percent(worker.load);
      const kind = isDown(worker) ? 'down' : `load${Math.min(4, Math.floor(worker.load * 5))}`;
      const text = few ? [worker.id, element('br'), state] : [];
      return element('i', { class: kind, title: `${worker.id} on ${worker.host}: ${state}` }, ...text);
    }),
  );
  /** @type {(cell: (worker: Worker) => string) => (worker: Worker) => string} */
  const ifUp = (cell) => (worker) => (isDown(worker) ? '–' : cell(worker));
  const ranked = [...workers].sort((a, b) => Number(isDown(b)) - Number(isDown(a)) || b.load - a.load);
  show(
    'workers',
    table(
      [
        [workers.length > ROWS ? 'Down or busiest' : 'Worker', (worker) => worker.id],
        ['Standing', (worker) => element('span', { class: isDown(worker) ? 'bad' : '' }, worker.standing)],
        ['Load', ifUp((worker) => percent(worker.load)), 'number'],
        ['State', ifUp((worker) => bytes(worker.state_bytes)), 'number'],
        ['Stored', ifUp((worker) => bytes(worker.disk.stored_bytes)), 'number'],
        ['Disk free', ifUp((worker) => bytes(worker.disk.free_bytes)), 'number'],
      ],
      ranked.slice(0, ROWS),
      'No worker has joined.',
    ),
  );
}

/** @param {Job} job */
function drawGraph(job) {
  /** @param {string} text */
  const box = (text, kind = '') => element('div', { class: `box ${kind}`, title: text }, text);
  /** @param {string} text */
  const arrow = (text) => element('span', { class: 'faint' }, text);
  show(
    'graph',
    box(job.status.source),
    arrow('→'),
    ...job.stages.flatMap((stage, index) => [...(index > 0 ? [arrow('→ shuffle →')] : []), box(stage, 'stage')]),
    ...(job.iterates ? [arrow('→'), box('iterations ↻', 'stage')] : []),
    arrow('→'),
    box(job.status.outputs.join(', ')),
    arrow('→'),
    box(job.status.sink),
  );
}

/** @type {(name: string, value: string) => Element} */
const tile = (name, value) => element('div', {}, element('b', {}, value), element('span', {}, name));

/** @type {(job: Job, batches: Batch[], overview: Overview) => void} */
function drawTiles(job, batches, { now_ms: nowMs, workers }) {
  const delays = batches
    .filter((batch) => !isEmpty(batch))
    .map(delayMs)
    .sort((a, b) => a - b);
  /** @param {number} share */
  const quantile = (share) => (delays.length > 0 ? span(delays[Math.ceil(share * delays.length) - 1]) : '–');
  const recent = batches.slice(-50);
  const recentMs = recent.length > 1 ? recent[recent.length - 1].committed_at_ms - recent[0].committed_at_ms : 0;
  const records = recent.slice(1).reduce((sum, batch) => sum + batch.records, 0);
  const running = job.status.state === 'running';
  const quietMs = nowMs - (recent.at(-1)?.committed_at_ms ?? 0);
  const hasWorkers = workers.some((worker) => worker.standing !== 'down');
  const waiting = job.backlog_records > 0 ? `${compact(job.backlog_records)} records, ` : '';
  const backlog = waiting + span(job.backlog_batches * job.status.batch_ms);
  const moving = running && hasWorkers && recentMs > 0 && quietMs < STALLED_MS + 2 * job.status.batch_ms;
  const tiles = [
    ['records a second', moving ? compact((1000 * records) / recentMs) : '–'],
    ['close to commit, p50', quantile(0.5)],
    ['close to commit, p99', quantile(0.99)],
    ['backlog', job.paced && job.status.state !== 'cancelled' ? backlog : '–'],
    ['batches in a group', running ? whole(job.group_size) : '–'],
    [
      'since the last checkpoint',
      running && job.checkpoint_started_at_ms > 0 ? span(nowMs - job.checkpoint_started_at_ms) : '–',
    ],
    ['attempt', job.status.attempt],
  ];
  show('tiles', ...tiles.map(([name, value]) => tile(name, value)));
}

/** @type {(job: Job, overview: Overview) => void} */
function drawJob(job, overview) {
  const { name, failure, rejects, committed_batch: committed } = job.status;
  const unread = seen.batches.length === 0 && committed >= job.status.first_kept_batch;
  const events = overview.events.filter((event) => event.job === name || event.job === '');
  const width = Math.max(600, part('timeline').clientWidth);
  show('job-name', name);
  const ofArchive = job.status.archive?.trouble ? ` Its archive is behind: ${job.status.archive.trouble}` : '';
  const silent = job.status.silent_source;
  const ofSource = silent
    ? ` Its watermark waits for source '${silent}', which is silent while others replay history.`
    : '';
  const { state: cover, why } = job.status.protection ?? {};
  const ofCover = cover === 'missing' ? ` It is not protected, since ${why}.` : '';
  show('job-trouble', failure || job.waiting_for, ofSource, ofArchive, ofCover);
  show(
    'job-protection',
    cover === 'protected' ? 'Protected by a second copy.' : '',
    cover === 'off' ? `It has no second copy, since ${why}.` : '',
  );
  drawTiles(job, seen.batches, overview);
  show(
    'counters',
    ...Object.entries(job.status.counters).map(([counter, sum]) => tile(counter.replace('.', ': '), whole(sum))),
  );
  drawGraph(job);
  show(
    'timeline',
    seen.batches.length > 0
      ? timeline(seen.batches, events, width)
      : note(committed < 0 ? 'No batch is committed yet.' : `Batch ${whole(committed)} is the last.`),
    seen.batchesProblem && note(`Batches cannot be read now (${seen.batchesProblem}).`),
  );
  show(
    'hot',
    table(
      [
        ['Key group', (group) => whole(group.group)],
        ['Worker', (group) => group.worker],
        ['Share of a core', (group) => percent(group.load), 'number'],
        ['State', (group) => bytes(group.state_bytes), 'number'],
      ],
      job.hot_key_groups,
      'No load is measured.',
    ),
  );
  show(
    'rejects',
    table(
      [
        ['Batch', (row) => whole(row.batch), 'number'],
        ['Partition', (row) => whole(row.partition), 'number'],
        ['Offset', (row) => whole(row.offset), 'number'],
        ['Reason', (row) => foldable(row.reason ?? ''), 'prose half'],
        ['Record', (row) => foldable(row.record ?? ''), 'prose half'],
      ],
      seen.rejects,
      seen.rejectsProblem ||
        (rejects === 0 ? 'None.' : seen.searches ? 'Searching…' : 'None in the batches that are kept.'),
    ),
    rejects > seen.rejects.length
      ? note(`A sample: ${seen.rejects.length} of ${whole(rejects)}. ${whereRejectsAre(job)}`)
      : '',
  );
  show(
    'late',
    table(
      [
        ['Due', (batch) => clock(batch.closed_at_ms)],
        ['Batch', (batch) => whole(batch.batch), 'number'],
        ['Delay', (batch) => span(delayMs(batch)), 'number'],
        ['Longest step', (batch) => `${batch.longest_step}: ${span(batch.longest_step_ms)}`, 'prose'],
        ['Meanwhile', (batch) => workersNews(batch, events), 'prose'],
      ],
      seen.late,
      unread ? 'Unknown.' : 'None lately.',
    ),
  );
}

/** @param {Job} job */
const whereRejectsAre = ({ status }) =>
  status.sink === 'discard'
    ? 'The job discards its rejects.'
    : status.first_kept_batch > status.first_batch
      ? `Those before batch ${whole(status.first_kept_batch)} have expired. 'takt read --output rejects' prints any others.`
      : "'takt read --output rejects' prints all.";

/**
 * What became of workers while a batch waited. One that is lost is in no step of the batch.
 * @type {(batch: Batch, events: Happening[]) => string}
 */
const workersNews = (batch, events) =>
  events
    .filter((event) => event.kind === 'worker')
    .filter((event) => event.at_ms >= batch.closed_at_ms && event.at_ms <= batch.committed_at_ms)
    .slice(0, 3)
    .map((event) => event.text)
    .join('; ');

/** @param {Happening[]} events */
function drawEvents(events) {
  show(
    'events',
    table(
      [
        ['Time', (event) => clock(event.at_ms)],
        ['Job', (event) => event.job, 'long name'],
        ['What', (event) => event.text, 'prose'],
      ],
      events.filter((event) => !['group', 'checkpoint'].includes(event.kind)).reverse(),
      'None.',
    ),
    note("These are the latest that this leader has seen. The coordinators' logs have earlier ones."),
  );
}

/** @param {Job} job */
const idOf = ({ status }) => `${status.name} ${status.submitted_at_ms}`;

async function refresh() {
  /** @type {Overview} */
  const overview = await (await get('/v1/overview')).json();
  const name = wanted();
  const job = name
    ? overview.jobs.find((each) => each.status.name === name)
    : (overview.jobs.find((each) => idOf(each) === seen.id) ??
      overview.jobs.find((each) => each.status.state === 'running') ??
      overview.jobs[0]);
  show('unknown', name && !job ? `There is no job '${name}'.` : '');
  const up = overview.workers.filter((worker) => worker.standing !== 'down').length;
  show(
    'summary',
    `Epoch ${overview.epoch} · ${up} of ${overview.workers.length} workers up · ${clock(overview.now_ms)}`,
  );
  drawJobs(overview.jobs, job);
  drawWorkers(overview.workers);
  drawEvents(overview.events);
  const leader = elsewhere();
  show(
    'moved',
    ...(leader
      ? ['This address does not lead. The leader is at ', element('a', { href: leader + location.search }, leader)]
      : []),
  );
  part('job').hidden = !job;
  const id = job ? idOf(job) : '';
  if (seen.id !== id) {
    seen = new JobHistory(id);
    clear(JOB_PARTS);
  }
  redraw = () => job && drawJob(job, overview);
  if (!job) {
    for (const each of ['late', 'hot', 'rejects']) {
      show(each, note('None.'));
    }
    return;
  }
  redraw();
  seen.update(job.status).then(() => redraw());
}

/** Counts the changes of the chosen job, so that only one chain of polls goes on. */
let view = 0;

/** @type {Promise<void>} */
let polling = Promise.resolve();

async function update() {
  let problem = '';
  try {
    await refresh();
  } catch (error) {
    problem = `Not up to date (${/** @type {Error} */ (error).message}).`;
  }
  show('offline', problem);
  document.body.classList.toggle('stale', problem !== '');
}

/** @param {number} its the view that this chain is for */
async function poll(its) {
  if (its === view) {
    polling = polling.then(update);
    await polling;
    setTimeout(poll, POLL_MS, its);
  }
}

/** This takes seconds while a node is down, so it has its own pace. */
async function pollNodes() {
  /** @type {Member[]} */
  const nodes = await get('/page/nodes')
    .then((response) => response.json())
    .catch(() => []);
  /** @param {Member} node */
  const state = (node) => (!node.alive ? 'no answer' : node.leader ? 'leads' : 'up');
  show(
    'nodes',
    table(
      [
        ['Node', (node) => node.id],
        ['Role', (node) => node.role],
        ['Address', (node) => node.address],
        ['State', (node) => element('span', { class: node.alive ? '' : 'bad' }, state(node))],
      ],
      nodes,
      'Unknown.',
    ),
  );
  setTimeout(pollNodes, NODES_POLL_MS);
}

// The coordinator that served the page may be gone, so another job is shown without loading it again.
part('jobs').addEventListener('click', (event) => {
  if (event.target instanceof HTMLAnchorElement && !(event.ctrlKey || event.metaKey || event.shiftKey)) {
    event.preventDefault();
    history.pushState(null, '', event.target.search);
    poll(++view);
  }
});
addEventListener('popstate', () => poll(++view));

poll(view);
pollNodes();
