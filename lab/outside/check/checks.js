// One generator for each part of the promises in docs/GUARANTEES.md. It yields whatever in a History breaks that promise.
import { isDeepStrictEqual } from 'node:util';
import { isSignedBy, paymentId } from '../protocol/actions.js';
import { BATCH_ROWS, isUsed } from '../protocol/proofs.js';
import { supermajority } from '../protocol/trust.js';
import { unauthorised } from './authority.js';
import { Books } from './books.js';
import { isOfProcessSince } from './history.js';
import { Model } from './model.js';
import { folded } from './names.js';
import { overpayments, repeats } from './once.js';

const REFUSALS = ['malformed', 'too-large', 'wrong-network', 'bad-signature', 'wrong-key', 'too-many', 'frozen', 'over-quota', 'overloaded', 'not-ready', 'not-sent'];
const ACCUSATIONS = ['malformed', 'too-large', 'wrong-network', 'bad-signature'];

/** An account's smallest quota, that for failures: docs/OPERATING.md. The rules allow an overdraft of as much again. */
const FAILURES = { bytes: 2 ** 20, refillPerMilli: 2 ** 15 / 3_600_000 };
/** The ledger refills by whole seconds and whole bytes. */
const ROUNDING_BYTES = 256;
const LONGEST_ACTION_BYTES = 17_000;

export const checks = {
  *'P1 a receipt is kept'(history) {
    const isBrokenOff = history.all('last').length === 0;
    for (const receipt of [...history.all('receipt'), ...history.all('entry')]) {
      const { position, verdict, created } = history.placeOf.get(receipt.id) ?? {};
      if (isBrokenOff && receipt.position > history.position) continue;
      if (position !== receipt.position || verdict !== receipt.verdict || created !== receipt.created) yield { receipt, finalPosition: position };
    }
  },

  *'P2 one order'(history) {
    const byHeight = new Map();
    for (const header of history.all('header')) {
      if (byHeight.has(header.height)) yield { header, rival: byHeight.get(header.height) };
      byHeight.set(header.height, header);
    }
    for (const header of byHeight.values()) {
      const before = byHeight.get(header.height - 1);
      if (before && !follows(header, before)) yield { header, doesNotFollow: before };
    }
    if (!history.isWhole) yield `the final order cannot be traced below height ${history.chain[0]?.height}`;
  },

  *'P2 one state hash'(history) {
    const first = new Map();
    for (const answer of history.honest('stateHash')) {
      if (!first.has(answer.position)) first.set(answer.position, answer);
      if (first.get(answer.position).hash !== answer.hash) yield { answer, rival: first.get(answer.position) };
    }
  },

  *'P2 outcomes follow the rules'(history) {
    for (const { placed, wrongOutcome } of replay(history, new Model())) if (wrongOutcome && !placed.block.isOfOlderRules) yield { position: placed.position, wrongOutcome };
  },

  *'P2 the roster changes only by the order'(history) {
    const changes = enactedChanges(history);
    const accused = new Set();
    for (const [index, before] of history.chain.slice(0, -1).entries()) {
      const after = history.chain[index + 1];
      const wasEnacted = (kind, id) => changes.some((change) => change.epoch === before.epoch && change.kind === kind && change.id === id);
      before.accused.forEach((creator) => accused.add(before.seats[creator]));
      for (const id of after.seats) if (!before.seats.includes(id) && !wasEnacted('admit', id)) yield { admitted: id, height: after.height };
      for (const id of before.seats) {
        if (!after.seats.includes(id) && !wasEnacted('remove', id) && !accused.delete(id)) yield { removed: id, height: after.height };
      }
    }
  },

  *'P3 at most once'(history) {
    const positions = new Map();
    for (const { action, position } of history.order) {
      const number = `number ${action.number} of account ${action.signer}`;
      if (positions.has(number)) yield { number, positions: [positions.get(number), position] };
      positions.set(number, position);
    }
  },

  *'P3 each row of a run is paid once'(history) {
    const positions = new Map();
    for (const { action, payments } of history.order) {
      for (const [place, { position }] of payments.entries()) {
        const row = `row ${action.operation.index * BATCH_ROWS + place} of "${folded(action.operation.name)}" by account ${action.operation.schedule?.owner ?? action.signer}`;
        if (positions.has(row)) yield { row, positions: [positions.get(row), position] };
        positions.set(row, position);
      }
    }
    for (const { payer, name, rows } of history.all('last').length > 0 ? history.all('runPaid') : []) {
      const row = rows.findIndex((fields, row) => !history.placeOf.has(paymentId(payer, name, row, ...fields)));
      if (row >= 0) yield { unpaid: row, payer, name };
    }
  },

  'P3 what has a name is done once': (history) => repeats(history.order),

  'P3 no invoice is paid beyond its amount': (history) => overpayments(history.order),

  *'P3 only what its owner signed'(history) {
    const network = history.all('network')[0].id;
    for (const { placed, keys } of replay(history, new Model())) {
      const { id, position, action, encoded, block } = placed;
      const sent = history.sent.get(id);
      if (sent ? sent.flaw : !isSignedBy(action.key, network, encoded)) yield { position, flaw: sent?.flaw ?? 'a bad signature' };
      if (keys && !keys.includes(action.key)) yield { position, flaw: "not the account's key" };
      if (action.expiry > 0 && block.time > action.expiry) yield { position, flaw: 'expired' };
      if (action.history !== block.history) yield { position, flaw: 'of another history' };
    }
  },

  *'P3 nothing is spent without authority'(history) {
    if (history.isWhole) yield* unauthorised(history.order);
  },

  *'P3 no means no'(history) {
    const copiesTaken = new Map();
    for (const { id } of history.all('submit')) copiesTaken.set(id, (copiesTaken.get(id) ?? 0) + 1);
    for (const problem of history.honest('problem')) {
      const { submitted: id, code } = problem;
      if (id && REFUSALS.includes(code)) copiesTaken.set(id, copiesTaken.get(id) - 1);
      if (id && ACCUSATIONS.includes(code) && !history.sent.get(id).flaw) yield { goodActionCalledBad: problem };
    }
    for (const [id, taken] of copiesTaken) if (taken === 0 && history.placeOf.has(id)) yield { alwaysRefusedYetApplied: id };
    for (const closed of history.all('closed')) if (closed.why !== 'used' && history.placeOf.has(closed.id)) yield { closedYetApplied: closed };
  },

  *'P4 reads never go back'(history) {
    for (const read of history.honest('read')) if (read.position < read.minPosition) yield read;
  },

  *'P4 a read shows its position'(history) {
    for (const read of history.isWhole ? history.all('read') : []) {
      if (read.height <= history.height && 'stalled' in read && read.stalled !== history.stalledAt(read.height)) yield { read, stalled: history.stalledAt(read.height) };
    }
    const model = new Model();
    const reads = history.all('read').toSorted((a, b) => b.position - a.position);
    // Payments and rulings take positions too, but a read is always at the end of a block.
    function* compareBefore(index) {
      while (reads.at(-1)?.position < (history.order[index]?.position ?? history.position + 1)) {
        const read = reads.pop();
        const expected = model.expected(read.array, read.number, read.value?.asOf);
        // Version 2's marks of collected rents have another form.
        if (history.chain[0].isOfOlderRules && read.value?.collected?.marks.some((mark) => mark < 2 ** 26)) delete expected.collected;
        if (!shows(read.value, expected)) yield { read, expected };
      }
    }
    let applied = 0;
    if (history.isWhole) yield* compareBefore(applied);
    for (const _ of replay(history, model)) yield* compareBefore(++applied);
  },

  *'P5 no supermajority, no order'(history) {
    for (const { at: from, sides } of history.all('apart')) {
      const until = history.all('together').find(({ since }) => since === from)?.at ?? Infinity;
      for (const receipt of history.all('receipt')) {
        if (receipt.at >= until || history.sent.get(receipt.id).at <= from) continue;
        const { seats } = history.headers.get(receipt.block);
        if (!sides.some((side) => side.filter((id) => seats.includes(id)).length >= supermajority(seats.length))) yield { receipt, sides };
      }
    }
  },

  *'P6 every answer is proved'(history) {
    yield* history.honest('unproved');
  },

  *'P6 a fault costs only time'(history) {
    yield* history.all('expected').filter(({ isMet }) => !isMet);
    yield* history.honest('status').filter(({ phase }) => phase === 'halted');
    yield* history.honest('halted');
    yield* history.all('brokenOff');
  },

  *'P6 no answer before catching up'(history) {
    const reads = history.honest('read');
    for (const { node, at, position } of history.all('afresh')) {
      yield* reads.filter((read) => read.node === node && isOfProcessSince(at, read) && read.position < position);
    }
  },

  *'P6 no honest node is accused'(history) {
    for (const { hash, accused, ruledAgainst } of history.all('block')) {
      const { height, seats, time, at } = history.headers.get(hash);
      for (const node of new Set([...accused.map((creator) => seats[creator]), ...ruledAgainst])) {
        if (!history.wasLying({ node, at }) && !history.wasLying({ node, at: time })) yield { accused: node, height };
      }
    }
  },

  *'P7 no node exits'(history) {
    yield* history.honest('died');
    yield* history.honest('outOfMemory');
  },

  *'P7 a flood stops at its quota'(history) {
    const spent = new Map();
    for (const { action, sentBytes, position, block } of history.order.filter(({ verdict }) => verdict !== 0)) {
      const before = spent.get(action.signer) ?? { bytes: 0, time: 0 };
      const bytes = Math.max(0, before.bytes - (block.time - before.time) * FAILURES.refillPerMilli);
      spent.set(action.signer, { bytes: bytes + sentBytes, time: block.time });
      if (bytes > 2 * FAILURES.bytes + ROUNDING_BYTES) yield { account: action.signer, position, bytes };
    }
  },

  *'P7 nobody else is shut out'(history) {
    const spent = new Map();
    for (const { action, sentBytes } of history.order) spent.set(action.signer, (spent.get(action.signer) ?? 0) + sentBytes);
    const everFrozen = history.order.map(({ action }) => action.operation.change ?? action.operation).filter(({ frozen }) => frozen);
    const [model, everLocked] = [new Model(), new Set()];
    for (const { placed } of replay(history, model)) {
      const { account, kind } = placed.action.operation;
      const access = ['vote', 'recover'].includes(kind) && model.accessOf(account, placed.block.time);
      if (access?.keys?.some((key) => !access.empowers(key))) everLocked.add(account);
    }
    const deserves = {
      'over-quota': (account) => spent.get(account) > FAILURES.bytes - LONGEST_ACTION_BYTES,
      frozen: (account) => everLocked.has(account) || everFrozen.some((change) => change.account === account),
    };
    for (const problem of history.all('last').length > 0 ? history.honest('problem') : []) {
      if (deserves[problem.code]?.(history.sent.get(problem.submitted).account) === false) yield problem;
    }
  },

  *'P8 a statement is complete'(history) {
    if (!history.isWhole) return;
    const books = new Books(history.order);
    for (const { account, after, through, lines } of history.all('statement').filter(({ through }) => through <= history.position)) {
      const expected = books.lines(account, after, through);
      const wrong = [...expected, undefined].findIndex((line, index) => !isDeepStrictEqual(line, lines[index]));
      if (wrong >= 0) yield { account, line: lines[wrong], expected: expected[wrong] };
    }
    for (const { array, number, position, value } of history.all('read')) {
      const isJudged = array === 'accounts' && value && position <= history.position;
      if (isJudged && !isDeepStrictEqual(value.lines, books.chainAt(number, position))) yield { account: number, position, chain: value.lines };
    }
  },

  *'P8 any receipt comes again'(history) {
    yield* history.all('forgotten');
    for (const entry of history.honest('entry').filter(({ position }) => position <= history.position)) {
      const known = { position: entry.position, ...history.placeOf.get(entry.id)?.action };
      if (Object.entries(entry.asked).some(([field, asked]) => known[field] !== asked)) yield entry;
    }
  },

  *'P8 an erased text leaves the archive'(history) {
    yield* history.all('archiveSearched').filter(({ held }) => held.length > 0);
  },
};

function follows(header, before) {
  return (
    header.previous === before.hash &&
    header.position === before.position + header.actionCount &&
    header.time >= before.time &&
    header.epoch === before.epoch + (before.nextRoster ? 1 : 0)
  );
}

function enactedChanges(history) {
  const done = (kind) => history.order.filter(({ action, verdict }) => action.operation.kind === kind && verdict === 0);
  const proposed = new Map(done('propose').map(({ action, created }) => [created - 1, action.operation.change]));
  return done('enact').map(({ action, block }) => {
    const { kind, seat, seatId } = proposed.get(action.operation.proposal) ?? {};
    return { kind, id: seat?.id ?? seatId, epoch: block.epoch };
  });
}

/** Applies the final order to the model. Yields each action once it is applied, with the keys that its account had before. */
function* replay(history, model) {
  const stalls = [...history.stalls];
  for (const placed of history.isWhole ? history.order : []) {
    while (stalls[0]?.height <= placed.block.height) {
      const { height, version, since } = stalls.shift();
      if (version >= 5) model.carryMotionsThatStopRents(since, placed.block);
      model.passStalls(history.stalledAt(height));
    }
    const keys = model.accessOf(placed.action.signer, placed.block.time)?.keys;
    model.account(placed.action.signer).used.add(placed.action.number);
    yield { placed, keys, wrongOutcome: model.apply(placed.action, placed, placed.block) };
  }
}

function shows(value, expected) {
  if (value === null || expected === null) return value === expected;
  const { used, ...fields } = expected;
  // The proof of a number has only the record's own roles.
  if (value.hasMoreRoles) fields.roles = fields.roles.filter((role) => value.roles.includes(role));
  return (!used || showsUsed(value, used)) && Object.entries(fields).every(([field, wanted]) => isDeepStrictEqual(value[field], wanted));
}

/** An account shows exactly the used numbers above its pages, a page exactly its own, and the last page ends where a used range does. */
function showsUsed({ pages, used, page }, numbers) {
  const from = pages.at(-1)?.end ?? 0;
  return showsExactly({ from, end: Infinity, used }, numbers) && (!page || showsExactly(page, numbers)) && (from === 0 || numbers.has(from - 1));
}

function showsExactly({ from, end, used: edges }, numbers) {
  const within = [...numbers].filter((number) => number >= from && number < end);
  const shownCount = edges.reduce((sum, edge, index) => sum + (index % 2 === 0 ? -edge : edge), 0);
  return shownCount === within.length && within.every((number) => isUsed(edges, number));
}
