// Promises 75 and 100. Beside the faults, each node's status, /ready, metrics and log are watched. They must name the same phase.
// In a split with no supermajority, /ready must fail within 5 s of a node's first refusal. Use it with `replies`, which has a long split, and a low rate.
import { readFile } from 'node:fs/promises';
import { setTimeout as sleep } from 'node:timers/promises';
import { supermajority } from '../protocol/trust.js';
import { now } from '../record/log.js';

const GAP_MILLIS = 700;
const PATIENCE_MILLIS = 3_000;
const STALLED_WITHIN_MILLIS = 5_000;
/** A change of phase may fall within one look, and reach the log only by the next. */
const LOOKS_IN_A_ROW = 3;
const LOGGED_PHASE = /^\S+ \S+ [A-Z]+ (starting|catching up|filling in|serving|stalled|halted)(?:[;:]|$)|^(NOTE: Picked up)/gim;

export function beside({ federation, recorder: { client, log } }, isOver) {
  const look = async (node) => {
    const get = (path) => fetch(`http://${client.addresses[node]}${path}`, { signal: AbortSignal.timeout(PATIENCE_MILLIS) }).then(async (response) => [response.status, await response.text()]);
    const askedAt = now();
    const [[, status], [ready], [, metrics]] = await Promise.all(['/v1/status', '/ready', '/metrics'].map(get));
    const [, logged = 'starting'] = [...(await readFile(federation.path(`node${node}.log`), 'utf8')).matchAll(LOGGED_PHASE)].at(-1);
    const [phase, metric] = [JSON.parse(status).phase, metrics.match(/^commons_phase\{phase="(.*)"\} 1/m)[1]].map((slug) => slug.replace('-', ' '));
    log.add('phase', { node, askedAt, phase, metric, logged: logged.toLowerCase(), isReady: ready === 200 });
  };
  return Promise.all(client.nodes.map(async (node) => {
    for (; !isOver(); await sleep(GAP_MILLIS)) await look(node).catch((error) => log.add('phaseUnseen', { node, why: error.message }));
  }));
}

const differs = ({ phase, metric, logged, isReady }) => metric !== phase || logged !== phase || isReady !== (phase === 'serving');

export const checks = {
  *'a node is in one phase'(history) {
    for (let node = 0; node < history.all('network')[0].nodes; node++) {
      const looks = history.honest('phase').filter((look) => look.node === node);
      if (looks.length === 0) yield `node ${node} was never seen`;
      yield* looks.slice(LOOKS_IN_A_ROW - 1).filter((last, first) => looks.slice(first, first + LOOKS_IN_A_ROW).every((look) => look.phase === last.phase && differs(look)));
    }
  },

  *'P5 a node that refuses all actions is not ready'(history) {
    for (const { at: from, sides } of history.all('apart')) {
      if (sides.some(({ length }) => length >= supermajority(history.all('header').findLast(({ at }) => at <= from).seats.length))) continue;
      const until = history.all('together').find(({ since }) => since === from)?.at ?? Infinity;
      const refusals = history.honest('problem').filter(({ at, code, submitted }) => at > from && submitted && code === 'overloaded');
      // A busy node refuses only some, such as retries, with the same code. What it takes in a split gets no answer.
      const answers = ['problem', 'receipt', 'closed'].flatMap((kind) => history.all(kind)).filter(({ at }) => at > from && at < until);
      const answered = new Set(answers.map(({ node, id, submitted }) => `${node} ${submitted ?? id}`));
      const taken = history.all('submit').filter(({ node, id, at }) => at > from && !answered.has(`${node} ${id}`));
      const refusesAllSince = ({ node, at }) => !taken.some((copy) => copy.node === node && copy.at > at && copy.at < at + STALLED_WITHIN_MILLIS);
      const isLate = (look) => refusals.some((refusal) => refusal.node === look.node && look.askedAt > refusal.at + STALLED_WITHIN_MILLIS && refusesAllSince(refusal));
      yield* history.honest('phase').filter((look) => look.isReady && look.at > from && look.at < until && isLate(look));
    }
  },
};
