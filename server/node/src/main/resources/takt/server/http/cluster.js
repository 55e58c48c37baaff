// Asks whichever coordinator leads, with a token that can only read.

const TIMEOUT_MS = 5000;

/** @type {{token: string, coordinators: string[]} | undefined} */
let session;

/** Where the last answer came from. */
let current = location.origin;

/** The coordinator that answers, if it is not the one that served the page. */
export const elsewhere = () => (current === location.origin ? undefined : current);

/** @type {(origin: string, path: string, options: RequestInit) => Promise<Response>} */
const ask = (origin, path, options) =>
  fetch(origin + path, { ...options, redirect: 'manual', signal: AbortSignal.timeout(TIMEOUT_MS) });

/** @param {Response} response */
async function problemOf(response) {
  if (response.status === 401) {
    return new Error("the cluster's secret has changed, or the token is revoked; reload, and sign in again");
  }
  return new Error(response.type === 'opaqueredirect' ? 'no coordinator leads' : (await response.json()).error);
}

async function signIn() {
  const response = await ask(location.origin, '/page/session', {});
  if (!response.ok) {
    throw await problemOf(response);
  }
  return /** @type {NonNullable<typeof session>} */ (await response.json());
}

/**
 * A standby redirects, and a dead or frozen leader gives nothing. The next coordinator is then tried.
 * @param {string} path
 */
export async function get(path) {
  // A coordinator that started without the metastore knew no others, and the page's policy allows none.
  if (session?.coordinators.length === 0 && (await signIn()).coordinators.length > 0) {
    location.reload();
  }
  session ??= await signIn();
  /** @type {RequestInit} */
  const options = { credentials: 'omit', headers: { Authorization: `Bearer ${session.token}` } };
  let problem = new Error('no coordinator answers');
  for (const origin of new Set([current, ...session.coordinators])) {
    const response = await ask(origin, path, options).catch(() => undefined);
    if (response?.ok) {
      current = origin;
      return response;
    }
    problem = response ? await problemOf(response) : problem;
  }
  throw problem;
}
