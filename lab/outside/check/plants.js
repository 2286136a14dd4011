// The checker's own test: breaches that are planted, one at a time, in a true record. Each names the check that must find it.
import { batchesOf, debts, keyPair, motions, operations, signAction } from '../protocol/actions.js';
import { checks } from './checks.js';
import { History } from './history.js';
import { openMonths } from './names.js';

const [INSUFFICIENT_FUNDS, NOT_AN_ADMIN, APPROVALS_LACKING] = [4, 9, 19];
const [ANOTHER_COOP, RUN_DIFFERS, ALREADY_PAID, OVER_CEILING] = [29, 32, 33, 120];
const PAID_MEANWHILE = 108;
const [NO_SUCH_CLAIM, CLAIM_EXISTS, BEYOND_CLAIM, TOO_MANY_CLAIMS, IN_DEBT, ACCOUNT_CLOSED] = [100, 101, 102, 103, 104, 105];
const UNSEEN_NAME = 106;
const [NO_SUCH_ROLL, NO_SUCH_POLL, NOT_ON_ROLL, ALREADY_VOTED, POLL_CLOSED, UNFIT_POLL, NO_BYLAWS, NOT_ELECTED, STILL_KEPT, BYLAWS_STAND] = [83, 84, 85, 86, 87, 88, 89, 90, 91, 95];
const [NOT_IN_SPACE, NO_MANDATE, APPROVED, VERSION_DIFFERS, NOT_THE_OWNER, ALREADY_EXPIRED] = [8, 54, 70, 92, 93, 94];

/** A true record that can be doctored. It never alters an entry, but puts another in its place. */
class Doctored {
  constructor(entries, truth) {
    this.entries = [...entries];
    this.truth = truth;
  }

  any(kind, suits = () => true) {
    return this.truth.honest(kind).findLast(suits);
  }

  add(entry, changes) {
    this.entries.push({ ...entry, ...changes });
  }

  change(entry, changes) {
    this.entries[this.entries.indexOf(entry)] = { ...entry, ...changes };
  }

  /** A transfer that was done, and has a receipt. */
  get payment() {
    const receipted = new Set(this.truth.all('receipt').map(({ id }) => id));
    return this.truth.order.findLast(({ id, action, verdict }) => action.operation.kind === 'transfer' && verdict === 0 && receipted.has(id));
  }

  /** Puts another action or verdict in that payment's place. */
  rewritePayment({ encoded, verdict = 0 }) {
    this.#rewrite(this.payment, verdict, encoded);
  }

  /** Has an operation done that the rules refused for that reason. */
  overrule(kind, refusal) {
    this.#rewrite(this.truth.order.find(({ action, verdict }) => action.operation.kind === kind && verdict === refusal), 0);
  }

  misreadRows(list, falsify) {
    const read = this.any('read', ({ array, value, position }) => array === list && value.rows.length > 0 && position <= this.truth.position);
    this.change(read, { value: { ...read.value, rows: falsify(read.value.rows) } });
  }

  /** Has the first such operation that was done refused so. */
  refuse(kind, verdict) {
    this.#rewrite(this.truth.order.find(({ action, verdict }) => action.operation.kind === kind && verdict === 0), verdict);
  }

  #rewrite(placed, verdict, encoded = placed.encoded) {
    const { block, index } = placed;
    const actions = block.actions.with(index, [encoded.toString('base64'), verdict, 0]);
    this.change(this.any('block', ({ hash }) => hash === block.hash), { actions });
  }

  /** These are done in that payment's block. Each is an account and its operation, and all are signed with the payer's key. */
  act(deeds) {
    const { action, block } = this.payment;
    const keys = { ...keyPair(), key: Buffer.from(action.key, 'hex') };
    const signed = ([account, operation]) => signAction(this.any('network').id, { account, keys, number: 2 ** 40 }, operation).bare;
    this.change(this.any('block', ({ hash }) => hash === block.hash), { actions: deeds(action.signer, keys).map((deed) => [signed(deed).toString('base64'), 0, 0]) });
  }

  /** A statement of several lines, with those altered. */
  misstate(alter) {
    const statement = this.any('statement', ({ lines, through }) => lines.length > 2 && through <= this.truth.position);
    this.change(statement, { lines: alter(statement.lines) });
  }

  /** An account's record, read with that changed. */
  misread(changes) {
    const read = this.any('read', ({ array, value }) => array === 'accounts' && value.balance > 0);
    this.change(read, { value: { ...read.value, ...changes } });
  }

  /** The first post that failed freezes that account instead. */
  freezeEarly(account) {
    const placed = this.truth.order.find(({ action, verdict }) => action.operation.kind === 'post' && verdict !== 0);
    this.#rewrite(placed, 0, this.signedLike(placed, operations.setFrozen(account, true)).encoded);
  }

  /** An account spends its quota and overdraft, and a kilobyte more, and then fails once again. */
  overdraw() {
    const { payment } = this;
    const failure = (bytes) => this.signedLike(payment, operations.post(0, Buffer.alloc(bytes))).bare.toString('base64');
    const actions = [2 ** 21 + 2 ** 10, 1].map((bytes) => [failure(bytes), NOT_AN_ADMIN, 0]);
    this.change(this.any('block', ({ hash }) => hash === payment.block.hash), { actions });
  }

  /** An honest node refuses the steward's first payment so. */
  refusePayment(code) {
    this.add(this.any('receipt'), { kind: 'problem', submitted: this.otherPayment.id, code });
  }

  /** Every copy of that payment is refused so. */
  refuseEveryCopy(code) {
    const { id } = this.payment;
    this.entries = this.entries.filter((entry) => entry.submitted !== id);
    for (const copy of this.truth.all('submit')) if (copy.id === id) this.add({ kind: 'problem', submitted: id, code });
  }

  /** The second block, with other seats than the first. */
  reseat(alter) {
    const header = this.any('header', ({ height }) => height === 2);
    this.change(header, { seats: alter(header.seats) });
  }

  get latestMonth() {
    return openMonths(this.payment.block.time).at(-1);
  }

  get otherPayment() {
    return this.truth.order.find(({ action }) => action.operation.kind === 'transfer');
  }

  get strangersPayment() {
    return this.signedLike(this.payment, operations.transfer(0, 1));
  }

  /** For the same account as that action, with a stranger's key and a free number. */
  signedLike({ action }, operation) {
    return signAction(this.any('network').id, { account: action.signer, keys: keyPair(), number: 2 ** 40 }, operation);
  }
}

/** Two accounts that do not exist, so no check knows their keys. */
const OFFICERS = [1e6, 1e6 + 1];
const ROWS = [[0, 1]];

const rent = (payer, { key }, firstMonth = 0) => [payer, operations.vote(payer, motions.grantMonthly(key, 'rent', 0, 1, firstMonth))];
const collection = (payer) => [payer, operations.collect(payer, 'rent', 0, 1)];
const officers = (payer, keys) => [payer, operations.vote(payer, motions.appoint(OFFICERS.map((account) => ({ account, keys })), 2, 0))];

/** The rent begins with the latest month that it is anywhere, so that only one can be paid. */
function payRent(record, payments) {
  const month = record.latestMonth;
  record.act((payer, keys) => [rent(payer, keys, month), ...payments([payer, operations.transfer(0, 1, 'Rent')], [payer, operations.collectMonth(payer, 'rent', 0, 1, month)])]);
}

const plants = {
  'P1 a receipt is kept': {
    'an action is lost': (record) => record.rewritePayment(record.strangersPayment),
    'an action is moved': (record) => record.change(record.any('receipt'), { position: 1 }),
    "a row's own receipt is moved": (record) => record.change(record.any('receipt', ({ id }) => !record.truth.placeOf.get(id).action), { position: 1 }),
    'a receipt comes again with another outcome': (record) => record.change(record.any('entry'), { verdict: 255 }),
    'an outcome changes': (record) => record.rewritePayment({ verdict: INSUFFICIENT_FUNDS }),
  },
  'P2 one order': {
    'two blocks at one height': (record) => record.add(record.any('header', ({ height }) => height === 2), { hash: 'another' }),
    'time goes back': (record) => record.change(record.any('header', ({ height }) => height === 2), { time: 0 }),
    'a position is skipped': (record) => record.change(record.any('header', ({ height }) => height === 2), { position: 2 ** 40 }),
    'the chain is broken': (record) => record.change(record.any('header', ({ height }) => height === 2), { previous: 'another' }),
  },
  'P2 one state hash': {
    'a node has another': (record) => record.add(record.any('stateHash'), { hash: 'another' }),
  },
  'P2 outcomes follow the rules': {
    'a good payment is refused': (record) => record.rewritePayment({ verdict: INSUFFICIENT_FUNDS }),
    'credits are spent twice': (record) => record.rewritePayment(record.signedLike(record.payment, operations.transfer(0, 2 ** 40))),
    'a payment is refused for no reason of its own': (record) => record.rewritePayment({ verdict: ANOTHER_COOP }),
    'a frozen account pays': (record) => record.freezeEarly(record.payment.action.signer),
    'a batch is paid twice': (record) => record.overrule('payBatch', ALREADY_PAID),
    "a run's name is bound twice": (record) => record.overrule('payBatch', RUN_DIFFERS),
    'credit is given beyond the ceiling': (record) => record.overrule('setCreditLimit', OVER_CEILING),
    'credit within the ceiling is refused': (record) => record.refuse('setCreditLimit', OVER_CEILING),
    'a member sets their own limit': (record) => record.rewritePayment(record.signedLike(record.payment, operations.setCreditLimit(record.payment.action.signer, 0))),
    'a stranger pays an invoice without its link': (record) => record.overrule('payRequest', NO_SUCH_CLAIM),
    'an invoice is both accepted and declined': (record) => record.overrule('changeClaim', NO_SUCH_CLAIM),
    'an invoice is made twice': (record) => record.overrule('changeClaim', CLAIM_EXISTS),
    'a claim is paid beyond its amount': (record) => record.overrule('payRequest', BEYOND_CLAIM),
    'a part is paid from a stale dialog': (record) => record.overrule('payDebt', PAID_MEANWHILE),
    'a member is flooded with invoices': (record) => record.overrule('changeClaim', TOO_MANY_CLAIMS),
    'a payment is refused for a claim that it does not name': (record) => record.rewritePayment({ verdict: BEYOND_CLAIM }),
    'a member leaves a debt behind': (record) => record.overrule('depart', IN_DEBT),
    'an account leaves without having asked to': (record) => record.overrule('depart', NO_MANDATE),
    'a sealed transfer is refused for no reason': (record) => record.refuse('sealedTransfer', 4),
    'a sealed transfer passes by a name': (record) => record.overrule('sealedTransfer', UNSEEN_NAME),
    'a closed account is paid': (record) => record.overrule('transfer', ACCOUNT_CLOSED),
    'a fixed roll gets another voter': (record) => record.overrule('drawRoll', NO_SUCH_ROLL),
    'a ballot counts for no poll': (record) => record.overrule('castBallot', NO_SUCH_POLL),
    'a stranger votes': (record) => record.overrule('castBallot', NOT_ON_ROLL),
    'a member votes twice': (record) => record.overrule('castBallot', ALREADY_VOTED),
    'officers dissolve a treasury that has bylaws': (record) => record.overrule('vote', BYLAWS_STAND),
    'a ballot counts after the close': (record) => record.overrule('castBallot', POLL_CLOSED),
    'a quorum is more than the roll': (record) => record.overrule('openPoll', UNFIT_POLL),
    'an election has no bylaws': (record) => record.overrule('callElection', NO_BYLAWS),
    'one officer adopts bylaws': (record) => record.overrule('adoptBylaws', APPROVED),
    'a board is seated that has not won': (record) => record.overrule('seatBoard', NOT_ELECTED),
    'a chair erases the ballots': (record) => record.overrule('clearPoll', STILL_KEPT),
    'two members book one slot': (record) => record.overrule('writeRecords', VERSION_DIFFERS),
    'a record is replaced by another than its owner': (record) => record.overrule('writeRecords', NOT_THE_OWNER),
    'a record is put though its payment fails': (record) => record.overrule('writeRecords', INSUFFICIENT_FUNDS),
    'a record is paid for that has expired': (record) => record.overrule('writeRecords', ALREADY_EXPIRED),
    'a stranger puts a record': (record) => record.overrule('writeRecords', NOT_IN_SPACE),
    'a role is forked': (record) => record.overrule('setRole', NOT_AN_ADMIN),
    'a change has too few approvals': (record) => record.overrule('enact', APPROVALS_LACKING),
  },
  'P2 the roster changes only by the order': {
    'a stranger gets a seat': (record) => record.reseat((seats) => [...seats, 9_999]),
    'an honest node loses its seat': (record) => record.reseat((seats) => seats.slice(1)),
  },
  'P3 at most once': {
    'a replay is applied': (record) => record.rewritePayment({ encoded: record.otherPayment.encoded }),
  },
  'P3 each row of a run is paid once': {
    'a row is paid twice': (record) => record.overrule('payBatch', ALREADY_PAID),
    'a run is paid again under another spelling': (record) => record.act((payer) => ['May 1', 'may1'].map((name) => [payer, batchesOf(name, ROWS)[0]])),
    'a row is left out': (record) => record.change(record.any('runPaid'), { rows: [...record.any('runPaid').rows, [0, 1]] }),
  },
  'P3 what has a name is done once': {
    'a request is paid twice': (record) => record.act((payer) => ['Bill 1', 'bill1'].map((reference, made) => [payer, operations.payRequest(0, 1, reference, made)])),
    'a link is paid twice': (record) => record.act((payer) => ['Eggs', 'eggs'].map((name) => [payer, operations.payDebt(payer, debts.request(0, name, 1, 1), 0, 1)])),
    'rent is paid by hand and collected': (record) => payRent(record, (byHand, collected) => [byHand, collected]),
    'rent is collected and paid by hand': (record) => payRent(record, (byHand, collected) => [collected, byHand]),
    'rent is set up again and taken twice': (record) =>
      record.act((payer, keys) => [rent(payer, keys), collection(payer), [payer, operations.vote(payer, motions.cancel('rent'))], rent(payer, keys), collection(payer)]),
    'a balance is brought forward twice': (record) => record.act((payer, keys) => [0, 1].map(() => [payer, operations.offerWithBalance(keys, 1, 1, 0, '')])),
    'a key opens two accounts': (record) => record.act((payer, keys) => [0, 1].map(() => [payer, operations.enrol(keys)])),
  },
  'P3 no invoice is paid beyond its amount': {
    'two payers both pay': (record) => record.overrule('payRequest', BEYOND_CLAIM),
  },
  'P3 only what its owner signed': {
    'a bad signature is applied': (record) => record.rewritePayment({ encoded: Buffer.from(record.payment.encoded).fill(7, record.payment.encoded.length - 8) }),
    'a forgery that was sent is applied': (record) => record.change(record.truth.sent.get(record.payment.id), { flaw: 'S + L' }),
    "a stranger's key is taken": (record) => record.rewritePayment(record.strangersPayment),
    'an action of another history is applied': (record) => record.change(record.truth.all('block').findLast(({ hash }) => hash === record.payment.block.hash), { history: '01'.repeat(8) }),
    'an expired action is applied': (record) => {
      const { block } = record.truth.order.find(({ action }) => action.expiry > 0);
      record.change(record.truth.headers.get(block.hash), { time: Infinity });
    },
  },
  'P3 nothing is spent without authority': {
    'a stranger takes an account': (record) => record.rewritePayment(record.strangersPayment),
    'a stranger votes on an account': (record) => record.act((payer) => [[OFFICERS[0], operations.vote(payer, motions.halt())]]),
    'rent is taken that nobody granted': (record) => record.act((payer) => [collection(payer)]),
    'rent is taken twice in a month': (record) => record.act((payer, keys) => [rent(payer, keys), collection(payer), collection(payer)]),
    'rent is taken for a month to come': (record) =>
      record.act((payer, keys) => [rent(payer, keys), [payer, operations.collectMonth(payer, 'rent', 0, 1, record.latestMonth + 1)]]),
    'rent is taken for a month before its grant': (record) =>
      record.act((payer, keys) => [rent(payer, keys), [payer, operations.collectMonth(payer, 'rent', 0, 1, record.latestMonth - 2)]]),
    'rent is taken after it was cancelled': (record) =>
      record.act((payer, keys) => [rent(payer, keys), [payer, operations.vote(payer, motions.cancel('rent'))], collection(payer)]),
    "a treasury's key pays by itself": (record) => record.act((payer, keys) => [officers(payer, keys), [payer, operations.transfer(0, 1)]]),
    'one officer approves a run': (record) =>
      record.act((payer, keys) => [
        officers(payer, keys), [OFFICERS[0], operations.vote(payer, motions.grantRun(keys.key, 'wages', ROWS, 1))], [payer, batchesOf('wages', ROWS)[0]],
      ]),
  },
  'P3 no means no': {
    'a good action is called bad': (record) => record.refusePayment('bad-signature'),
    'an action "expired" and is applied': (record) => record.add({ kind: 'closed', id: record.payment.id, why: 'expired' }),
    'an action is refused and applied': (record) => record.refuseEveryCopy('overloaded'),
    'an action is over quota and applied': (record) => record.refuseEveryCopy('over-quota'),
    'an action is called frozen and applied': (record) => record.refuseEveryCopy('frozen'),
  },
  'P4 reads never go back': {
    'a read is too old': (record) => record.change(record.any('read', ({ minPosition }) => minPosition > 1), { position: 1 }),
  },
  'P4 a read shows its position': {
    'a balance is wrong': (record) => record.misread({ balance: 0 }),
    'a used number is wrong': (record) => record.misread({ used: [1e9, 1e9 + 1] }),
    'a number in a page is wrong': (record) => record.misread({ page: { from: 1e9, end: 1e9 + 1, used: [1e9, 1e9 + 1] } }),
    'a paid batch is shown as unpaid': (record) => {
      const read = record.any('read', ({ array, value }) => array === 'runs' && value?.unpaid.length === 0);
      record.change(read, { value: { ...read.value, unpaid: [0] } });
    },
    'a role is wrong': (record) => record.misread({ roles: [999] }),
    'a debt is left out of a list': (record) => {
      const read = record.any('read', ({ array, value, position }) => array === 'claims' && value.claims.length > 0 && position <= record.truth.position);
      record.change(read, { value: { claims: read.value.claims.slice(1) } });
    },
    'a stranger is among the accepted tenants': (record) => {
      const read = record.any('read', ({ array, position }) => array === 'acceptedTenants' && position <= record.truth.position);
      record.change(read, { value: { tenants: [0, ...read.value.tenants] } });
    },
    'a stall is made up': (record) => record.change(record.any('read', ({ height }) => height <= record.truth.height), { stalled: 1 }),
    'a tally is miscounted': (record) => record.misreadRows('polls', (rows) => rows.with(0, rows[0].with(-1, [9, 0, 0]))),
    'a record is left out': (record) => record.misreadRows('records', (rows) => rows.slice(1)),
    'a ballot is left out': (record) => record.misreadRows('ballots', (rows) => rows.slice(1)),
  },
  'P5 no supermajority, no order': {
    'half of the nodes give a receipt': (record) => record.add({ kind: 'apart', at: record.any('loading').at - 1, sides: [[0, 1], [2, 3]] }),
  },
  'P6 every answer is proved': {
    'an honest node sends a false proof': (record) => record.add(record.any('receipt'), { kind: 'unproved' }),
  },
  'P6 a fault costs only time': {
    'the network stays stuck': (record) => record.change(record.any('expected'), { isMet: false }),
    'a node halts': (record) => record.change(record.any('status'), { phase: 'halted' }),
  },
  'P6 no answer before catching up': {
    'a wiped node answers too soon': (record) => record.add({ kind: 'afresh', node: record.any('read').node, at: 0, position: 2 ** 40 }),
    'it does so on a connection made as it starts': (record) => {
      const { node, at, connectedAt = at, position } = record.any('read');
      record.add({ kind: 'afresh', node, at: connectedAt - 1, position: position + 1 });
    },
  },
  'P6 no honest node is accused': {
    'an honest node is convicted': (record) => record.change(record.truth.all('block')[0], { accused: [0] }),
    'a ruling names an honest node': (record) => record.change(record.truth.all('block')[0], { ruledAgainst: [0] }),
  },
  'P7 no node exits': {
    'a node dies': (record) => record.add(record.any('status'), { kind: 'died' }),
    'a node runs out of memory': (record) => record.add(record.any('status'), { kind: 'outOfMemory' }),
  },
  'P7 a flood stops at its quota': {
    'an account goes past its overdraft': (record) => record.overdraw(),
  },
  'P7 nobody else is shut out': {
    'a modest member is called over quota': (record) => record.refusePayment('over-quota'),
    'a free member is called frozen': (record) => record.refusePayment('frozen'),
  },
  'P8 a statement is complete': {
    'a line is left out': (record) => record.misstate((lines) => lines.toSpliced(1, 1)),
    'the last line is left out': (record) => record.misstate((lines) => lines.slice(0, -1)),
    'a line is altered': (record) => record.misstate((lines) => lines.with(1, { ...lines[1], amount: lines[1].amount + 1 })),
    'two lines change places': (record) => record.misstate(([first, second, ...rest]) => [second, first, ...rest]),
    "an account's chain is wrong": (record) => record.misread({ lines: { position: 1, head: 'another' } }),
  },
  'P8 any receipt comes again': {
    'a node cannot find one': (record) => record.add(record.any('status'), { kind: 'forgotten' }),
    "it gives another number's": (record) => record.change(record.any('entry', ({ position }) => position <= record.truth.position), { asked: { number: -1 } }),
  },
  'P8 an erased text leaves the archive': {
    'it stays in a file': (record) => record.add({ kind: 'archiveSearched', held: [0] }),
  },
};

export function catchesEveryPlant(entries) {
  const truth = new History(entries);
  const results = Object.entries(checks).flatMap(([name, check]) =>
    Object.entries(plants[name]).map(([breach, plant]) => {
      const record = new Doctored(entries, truth);
      plant(record);
      const isCaught = !check(new History(record.entries)).next().done;
      console.log(`${isCaught ? 'caught' : 'MISSED'}  ${name}: ${breach}`);
      return isCaught;
    }),
  );
  return results.every(Boolean);
}
