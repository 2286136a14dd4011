// The shapes of docs/PROTOCOL.md, sections 3 to 7, each as a function of a Reader.
import { demand } from './encoding.js';

const number = (r) => r.varint();
const hash = (r) => r.hex();

function oneOf(r, shapes) {
  const shape = shapes[r.octet()];
  demand(shape, 'an unknown kind');
  return shape(r);
}

const seat = (r) => ({ id: r.varint(), nodeKey: r.hex(), blockKey: r.hex(96), operatorKey: r.hex(), address: r.text() });
const keptSeat = (r) => r.withBytes(() => seat(r));
const roster = (r) => r.withBytes(() => ({ epoch: r.varint(), version: r.varint(), seats: r.list(keptSeat) }));
const candidate = (r) => ({ seat: seat(r), possession: r.hex(48) });

const unit = (r) => ({ singular: r.text(), plural: r.text(), sign: r.text(), decimals: r.octet() });

export const genesis = (r) =>
  r.withBytes(() => {
    const head = { name: r.text(), roster: roster(r), time: r.varint(), flags: r.octet(), gatherMillis: r.varint(), intervalMillis: r.varint(), stateRoot: r.hex() };
    return { ...head, unit: head.flags & 2 ? unit(r) : null, longestGap: head.flags & 4 ? r.varint() : null };
  });

const limit = (r) => ({ bytes: r.varint(), refillPerHour: r.varint() });
const budget = (r) => ({ weight: r.varint(), memory: r.varint(), business: limit(r), personal: limit(r), posts: r.varint(), history: r.varint() });
const reach = (r) => ({ height: r.varint(), pages: r.varint() });
const usage = (r) => ({ second: r.varint(), memory: r.varint(), business: r.varint(), personal: r.varint(), failures: r.varint(), reserve: r.varint() });

const lineChain = (r, position = r.varint()) => ({ position, head: position === 0 ? '00'.repeat(32) : r.hex() });

const change = (r) =>
  oneOf(r, {
    1: () => ({ kind: 'admit', ...candidate(r) }),
    2: () => ({ kind: 'remove', seatId: r.varint() }),
    3: () => ({ kind: 'replace', ...candidate(r) }),
    4: () => ({ kind: 'issue', recipient: r.varint(), amount: r.varint() }),
    5: () => ({ kind: 'setFrozen', account: r.varint(), frozen: r.flag() }),
    7: () => ({ kind: 'scaleBudgets', quota: r.varint(), percent: r.varint() }),
    6: () => ({ kind: 'setBudget', coop: r.varint(), budget: budget(r) }),
    8: () => ({ kind: 'setCeiling', coops: r.list(number), ceiling: r.varint() }),
    30: () => ({ kind: 'upgrade', version: r.varint(), deadline: r.varint() }),
    20: () => ({ kind: 'setArchive', account: r.varint(), address: r.text() }),
    21: () => ({ kind: 'requireArchives', count: r.varint() }),
    22: () => ({ kind: 'releaseHistory' }),
    23: () => ({ kind: 'releaseHistory', lastRestart: r.hex() }),
    40: () => ({ kind: 'bundle', reason: r.text(), parts: r.list(change) }),
  });

const board = (r) => ({ areOfficers: r.flag(), trustees: r.list(() => ({ account: r.varint(), key: r.hex() })), quorum: r.varint(), delaySeconds: r.varint() });

const mandate = (r) =>
  oneOf(r, {
    1: () => ({ kind: 'forRun', key: r.hex(), name: r.text(), rowCount: r.varint(), root: r.hex(), credits: r.varint() }),
    2: () => ({ kind: 'monthly', key: r.hex(), name: r.text(), recipient: r.varint(), amount: r.varint(), nextMonth: r.varint() }),
    3: () => ({ kind: 'monthly', key: r.hex(), name: r.text(), recipient: r.varint(), amount: r.varint(), nextMonth: r.varint(), isHeld: true }),
    5: () => ({ kind: 'allowance', key: r.hex(), name: r.text(), bookkeeper: r.varint(), credits: r.varint(), month: r.varint(), spent: r.varint() }),
    6: () => ({ kind: 'departure', key: r.hex(), name: 'departure', coop: r.varint() - 1 }),
    7: (_, key = r.hex(), reader = r.varint()) => ({ kind: 'reader', key, reader, name: `reader ${reader}` }),
  });

export const DEEDS = ['bill', 'accept', 'decline', 'forgive', 'refund'];
const debt = (r, kind = ['invoice', 'refund', 'month', 'request'][r.octet()]) => ({
  kind, creditor: r.varint(), name: r.text(),
  ...(kind === 'invoice' && { debtor: r.varint() - 1, secret: r.varint() }), ...(kind === 'month' && { month: r.varint() }), ...(kind === 'request' && { amount: r.varint(), made: r.varint() }),
});
const claimChange = (r) => ({ deed: DEEDS[r.octet()], party: r.varint() - 1, name: r.text(), slot: r.varint(), amount: r.varint(), dueDay: r.varint() });

const bylaws = (r) => ({ space: r.varint(), roll: r.varint(), quorum: r.varint(), seconds: r.varint() });
const slate = (r) => ({ treasury: r.varint(), board: board(r) });
const question = (r) => ({ text: r.text(), options: r.list(() => r.text()), mostChoices: r.varint() });
export const poll = (r) => ({
  convener: r.varint(), roll: r.varint(), voters: r.varint(), question: question(r), quorum: r.varint(), closes: r.varint(),
  election: r.optional(() => ({ slate: slate(r), bylaws: bylaws(r), term: r.varint() })), ballots: r.varint(), votes: r.list(number), isClearing: r.flag(),
  ...(!r.isDone && { announced: r.varint(), turn: r.varint(), amendment: r.optional(() => ({ treasury: r.varint(), bylaws: r.optional(bylaws) })) }),
});
export const ballot = (r) => ({ choices: r.list(number), mark: r.hex(8) });

const fee = (r) => ({ recipient: r.varint(), amount: r.varint() });
const content = (r) => ({ value: r.bytes().toString('hex'), expires: r.varint(), isShared: r.flag() });
export const WRITES = ['expect', 'delete', 'put'];
const recordWrite = (r, kind = WRITES[r.octet()]) => ({ kind, key: r.text(), expected: r.varint(), content: kind === 'put' && content(r) });
export const spaceRecord = (r) => ({ version: r.varint(), owner: r.varint(), fee: r.optional(fee), puts: r.varint(), ...content(r) });

const batch = (r) => ({
  name: r.text(), rowCount: r.varint(), root: r.hex(), index: r.varint(), path: r.list(hash),
  rows: r.list(() => {
    const [recipient, amount] = [r.varint(), r.varint()];
    return amount ? { recipient, amount } : { recipient, amount: r.varint(), reference: r.text() };
  }),
});
const holding = (r) => ({ lastDay: r.varint(), arbiter: r.optional(number) });
const schedule = (r) => r.withBytes(() => ({
  owner: r.varint(), name: r.text(), rowCount: r.varint(), root: r.hex(), firstDay: r.varint(), lastDay: r.varint(), secret: r.varint(),
  legs: r.list(() => ({ payer: r.varint(), hold: r.optional(holding) })),
}));
const escrow = (r) => ({ name: r.text(), row: r.varint(), payer: r.varint(), recipient: r.varint(), amount: r.varint(), reference: r.text(), hold: holding(r), secret: r.varint() });
const payout = (r) => ({ escrow: escrow(r), releases: r.flag(), amount: r.varint() });

const motion = (r) =>
  oneOf(r, {
    0: () => ({ kind: 'withdraw' }),
    1: () => ({ kind: 'halt' }),
    2: () => ({ kind: 'keepOnly', key: r.hex() }),
    3: () => ({ kind: 'revoke', key: r.hex() }),
    4: () => ({ kind: 'appoint', board: board(r) }),
    5: () => ({ kind: 'grant', mandate: mandate(r) }),
    6: () => ({ kind: 'cancel', name: r.text() }),
    7: () => ({ kind: 'lapse' }),
    8: () => ({ kind: 'pay', recipient: r.varint(), amount: r.varint(), reference: r.text() }),
    9: () => ({ kind: 'claim', change: claimChange(r) }),
    10: () => ({ kind: 'bylaws', bylaws: r.optional(bylaws) }),
    11: () => ({ kind: 'lapse', steward: r.varint() }),
    12: () => ({ kind: 'payDebt', debt: debt(r), paid: r.varint(), amount: r.varint() }),
    14: () => ({ kind: 'escrow', payout: payout(r) }),
  });

const post = (r) => ({ space: r.varint(), author: r.varint(), time: r.varint(), previousPlusOne: r.varint(), bodyHash: r.hex() });

export const FIRST_MAILBOX = 2 ** 40;

/** An account's number without the series, which each rescue raises. */
export const placeOfAccount = (account) => account % 10 ** 8;

function postBodyHash(r) {
  demand(!r.flag(), "a block holds a post's text");
  return r.hex();
}

const operation = (r) =>
  oneOf(r, {
    1: () => ({ kind: 'transfer', recipient: r.varint(), amount: r.varint(), reference: r.text() }),
    2: () => ({ kind: 'enrol', key: r.hex(), possession: r.hex(64) }),
    3: () => ({ kind: 'rotateKey', key: r.hex(), possession: r.hex(64) }),
    4: () => ({ kind: 'createSpace', name: r.text(), open: r.flag() }),
    5: () => ({ kind: 'invite', space: r.varint(), member: r.varint() }),
    6: () => ({ kind: 'join', space: r.varint() }),
    7: () => ({ kind: 'leave', space: r.varint() }),
    8: () => ({ kind: 'setRole', space: r.varint(), member: r.varint(), role: r.octet() }),
    9: () => ({ kind: 'post', space: r.varint(), textBytes: r.varint(), bodyHash: postBodyHash(r) }),
    10: () => ({ kind: 'erase', post: r.varint(), proof: r.optional(() => ({ record: post(r), path: r.list(hash) })) }),
    11: () => ({ kind: 'appointSteward', key: r.hex(), possession: r.hex(64) }),
    12: () => ({ kind: 'propose', change: change(r) }),
    13: () => ({ kind: 'approve', proposal: r.varint(), change: change(r) }),
    14: () => ({ kind: 'enact', proposal: r.varint(), change: change(r) }),
    15: () => ({ kind: 'dismissSteward', account: r.varint() }),
    16: () => ({ kind: 'setFrozen', account: r.varint(), frozen: r.flag() }),
    40: () => ({ kind: 'attest', ...reach(r) }),
    41: () => ({ kind: 'attest', epoch: { number: r.varint(), hash: r.hex() }, ...reach(r) }),
    112: () => ({ kind: 'nameProxy', holder: r.varint(), waitSeconds: r.varint() }),
    113: () => ({ kind: 'rekey', ...candidate(r), byNodeKey: r.hex(64), byBlockKey: r.hex(48) }),
    114: () => ({ kind: 'setCard', name: r.text(), contact: r.text() }),
    50: () => ({ kind: 'withdrawApproval', proposal: r.varint() }),
    51: () => ({ kind: 'move', address: r.text() }),
    17: () => ({ kind: 'payBatch', ...batch(r) }),
    104: () => ({ kind: 'proposeSchedule', schedule: schedule(r), ...batch(r) }),
    105: () => ({ kind: 'approveSchedule', account: r.varint(), schedule: schedule(r), credits: r.varint() }),
    106: () => ({ kind: 'cancelSchedule', account: r.varint(), schedule: schedule(r) }),
    107: () => ({ kind: 'sendSchedule', schedule: schedule(r), ...batch(r) }),
    108: () => ({ kind: 'settleEscrow', account: r.varint(), payout: payout(r) }),
    132: () => ({ kind: 'fence' }),
    90: () => ({ kind: 'nameReader', reader: r.varint(), mayRead: r.flag() }),
    30: () => ({ kind: 'addKey', key: r.hex(), possession: r.hex(64) }),
    31: () => ({ kind: 'vote', account: r.varint(), motion: motion(r) }),
    32: () => ({ kind: 'recover', account: r.varint(), key: r.hex(), possession: r.hex(64) }),
    33: () => ({ kind: 'collect', payer: r.varint(), name: r.text(), recipient: r.varint(), amount: r.varint() }),
    35: () => ({ kind: 'payRequest', recipient: r.varint(), amount: r.varint(), reference: r.text(), made: r.varint() }),
    60: () => ({ kind: 'payFrom', payer: r.varint(), recipient: r.varint(), amount: r.varint(), reference: r.text(), made: r.varint(), left: r.varint() }),
    36: () => ({ kind: 'collect', payer: r.varint(), name: r.text(), recipient: r.varint(), amount: r.varint(), month: r.varint() }),
    80: () => ({ kind: 'offerAccount', key: r.hex(), possession: r.hex(64), lifeSeconds: r.varint(), account: r.optional(() => r.varint()) }),
    110: () => ({ kind: 'setCreditLimit', account: r.varint(), limit: r.varint() }),
    111: () => ({ kind: 'offerWithBalance', key: r.hex(), possession: r.hex(64), lifeSeconds: r.varint(), balance: r.varint() - r.varint(), limit: r.varint(), reference: r.text() }),
    81: () => ({ kind: 'createClosedSpace', name: r.text(), showsPast: r.flag() }),
    130: () => ({ kind: 'sealedTransfer', amount: r.varint(), commitment: r.hex(20), otherNames: r.list(() => r.hex(8)), recipient: r.varint() - FIRST_MAILBOX, textBytes: r.varint(), bodyHash: postBodyHash(r) }),
    131: () => ({ kind: 'shareReferences', addressee: r.varint() - FIRST_MAILBOX, textBytes: r.varint(), bodyHash: postBodyHash(r) }),
    82: () => ({ kind: 'post', purpose: r.octet(), turn: r.varint(), space: r.varint(), textBytes: r.varint(), bodyHash: postBodyHash(r) }),
    34: () => ({ kind: 'expel', space: r.varint(), member: r.varint(), bans: r.flag() }),
    100: () => ({ kind: 'changeClaim', account: r.varint(), change: claimChange(r) }),
    102: () => ({ kind: 'payDebt', payer: r.varint(), debt: debt(r), paid: r.varint(), amount: r.varint(), isSearched: r.flag() }),
    101: () => ({ kind: 'depart', account: r.varint(), coop: r.varint() - 1 }),
    120: () => ({ kind: 'drawRoll', space: r.varint(), roll: r.optional(number), accounts: r.list(number), isLast: r.flag() }),
    121: () => ({ kind: 'openPoll', space: r.varint(), roll: r.varint(), question: question(r), quorum: r.varint(), closes: r.varint() }),
    122: () => ({ kind: 'castBallot', space: r.varint(), poll: r.varint(), roll: r.varint(), choices: r.list(number) }),
    128: () => ({ kind: 'castBallot', space: r.varint(), poll: r.varint(), roll: r.varint(), choices: r.list(number), replaces: r.hex(8) }),
    123: () => ({ kind: 'callElection', space: r.varint(), roll: r.varint(), slate: slate(r) }),
    124: () => ({ kind: 'seatBoard', space: r.varint(), poll: r.varint(), slate: slate(r) }),
    125: () => ({ kind: 'clearPoll', space: r.varint(), number: r.varint() }),
    126: () => ({ kind: 'adoptBylaws', account: r.varint(), bylaws: r.optional(bylaws) }),
    127: () => ({ kind: 'writeRecords', space: r.varint(), writes: r.list(recordWrite), fee: r.optional(fee), turn: r.optional(number) }),
  });

const format = (version, r) => ({ version, networkTag: r.hex(4), history: version === 4 ? r.hex(8) : undefined });

export const action = (r) => ({
  ...format(r.octet(), r), signer: r.varint(), key: r.hex(), number: r.varint(), expiry: r.varint(),
  operation: operation(r), signature: r.take(64),
});

const header = (r) =>
  r.withBytes(() => ({
    height: r.varint(), epoch: r.varint(), roundPlusOne: r.varint(), position: r.varint(), actionCount: r.varint(), time: r.varint(),
    previous: r.hex(), actionsRoot: r.hex(), bodyHash: r.hex(), stateRoot: r.hex(), eventsHash: r.hex(), nextRoster: r.optional(hash),
  }));

const certificate = (r) => ({ signers: r.bytes(), signature: r.hex(48) });
const certified = (r) => ({ header: header(r), certificate: certificate(r) });
export const outcome = (r) => r.withBytes(() => {
  const first = r.octet();
  const isSalted = first === 0x81 && r.hex(8) !== undefined;
  const verdict = isSalted ? r.octet() : first;
  if (verdict !== 0x80 && verdict !== 0x82) return { verdict, created: r.varint() };
  return { verdict: 0, created: 0, skipped: r.list(() => r.varint()).map((place) => [place, verdict === 0x80 ? 33 : r.octet()]) };
});

/** Version 1's events name their epoch by number alone. */
const signedEvent = (hasEpochId) => (r) => ({
  epoch: r.varint(), epochId: hasEpochId ? r.hex() : undefined, creator: r.varint(), round: r.varint(), index: r.varint(),
  parentsHash: r.hex(), time: r.varint(), ticket: r.optional(() => r.hex(48)), payloadHash: r.hex(), signature: r.hex(64),
});

const fork = (r, event) => ({ mark: r.octet(), epoch: r.varint(), accused: r.varint(), event: event(r), twin: event(r) });
const forgery = (r, event) => ({ event: r.withBytes(event), index: r.varint(), leaves: r.varint(), path: r.list(() => r.hex()), wasWholePost: r.flag(), item: r.bytes() });

const evidence = (r) =>
  oneOf(r, {
    1: () => fork(r, signedEvent(false)),
    2: () => forgery(r, signedEvent(false)),
    3: () => fork(r, signedEvent(true)),
    4: () => forgery(r, signedEvent(true)),
  });

const ruling = (r) => r.withBytes(() => oneOf(r, { 2: () => ({ height: r.varint(), convicted: r.list(number), suspended: r.list(number) }) }));

const hold = (r) => ({
  seat: r.varint(), period: r.varint(), edition: r.varint(),
  digest: r.hex(), shards: r.varint(), position: r.varint(), lostTexts: r.list(() => [r.varint(), r.varint()]), isFinal: r.flag(),
});

export const body = (r) => ({
  evidence: r.list(evidence), actions: r.list(() => ({ action: r.bytes(), outcome: outcome(r) })), ruling: r.optional(ruling),
  holds: r.isDone ? [] : r.list(hold),
});

const extent = (r) => ({ count: r.varint(), root: r.hex() });

/** A count of no accounts says that the later arrays come first. */
function firstExtents(r) {
  const count = r.varint();
  return count === 0 ? { later: r.list(extent), accounts: extent(r) } : { accounts: { count, root: r.hex() } };
}

const stateProof = (r) => ({
  summary: r.withBytes(() => ({ ...firstExtents(r), spaces: extent(r), posts: extent(r), governance: extent(r), coops: extent(r), numberPages: extent(r), runs: extent(r), erasures: extent(r), releasedVolumes: r.varint() })),
  leaves: r.list(() => ({ record: r.bytes(), path: r.list(hash) })),
  body: r.bytes(),
});

const edgesFrom = (r, edge) => r.list(() => [(edge += r.varint()), (edge += r.varint())]).flat();

/** The edges of the highest used ranges, and the pages that have those below. Nothing here makes enough ranges for one to be retired. */
function usedNumbers(r) {
  let end = r.varint();
  const pages = r.list(() => ({ end: (end += r.varint()), page: r.varint(), bytes: r.varint() }));
  return { pages, used: edgesFrom(r, end) };
}

/** An invitation is followed by its host, which is skipped. */
export function role(r) {
  const entry = r.varint();
  if (entry % 4 === 0) r.varint();
  return entry;
}

const access = (r) => ({
  otherKeys: r.list(hash), board: board(r), votes: r.list(() => ({ voter: r.varint(), motion: motion(r), laterKey: r.optional(hash) })),
  pending: r.optional(() => ({ vote: r.varint(), due: r.varint() })), pause: r.optional(() => ({ vote: r.varint(), left: r.varint() })), mandates: r.list(mandate),
});

function funds(r, flags) {
  const creditLine = flags & 256 ? { limit: r.varint(), backed: r.varint(), steward: r.varint() } : null;
  return { creditLine, balance: r.varint() - (creditLine?.backed ?? 0) };
}

function account(r) {
  const [key, coop, first] = [r.hex(), r.varint(), r.octet()];
  if (first >= 0x80) r.octet();
  if (first === 0x81) r.bytes();
  if (first >= 0x80) r.hex(16);
  const flags = first >= 0x80 ? r.varint() : first;
  const fields = { key, coop, steward: (flags & 1) > 0, frozen: (flags & 2) > 0, closed: (flags & 1024) > 0, openedWith: flags & 32 ? r.hex(8) : null, ...funds(r, flags), ...usedNumbers(r), roles: r.list(role), usage: usage(r), lines: lineChain(r) };
  return { ...fields, access: flags & 4 ? access(r) : null, wards: flags & 8 ? r.list(() => r.varint()) : [],
    collected: flags & 16 ? { month: r.varint(), marks: r.list(() => r.varint()) } : null,
    hasMoreRoles: (flags & 64) > 0, tree: flags & 128 ? treeRoot(r) : null };
}

const treeRoot = (r) => ({ page: r.varint(), hash: r.hex(), numbers: r.varint(), spares: r.varint() }).hash;

function space(r) {
  const [name, flags] = [r.text(), r.varint()];
  return { name, open: (flags & 1) > 0, members: r.varint(), admins: r.varint(), posts: r.varint(), newestPostPlusOne: r.varint(), oldListings: r.list(listing), tree: flags & 2 ? treeRoot(r) : null,
    ...(flags & 4 && { secrecy: { showsPast: r.flag(), turn: r.varint(), keyEpochPlusOne: r.varint(), newestNotePlusOne: r.varint() } }), ...(flags & 8 && { newestAction: r.varint() }) };
}

export const run = (r) => ({ payer: r.varint(), name: r.text(), rowCount: r.varint(), root: r.hex(), unpaid: setBits(r.bytes()), skipping: setBits(r.bytes()) });

export const listing = (r) => ({ account: r.varint(), moderator: r.varint(), isBan: r.flag() });

export const setBits = (octets) => [...Array(8 * octets.length).keys()].filter((index) => (octets[index >> 3] >> index % 8) & 1);

export const records = {
  accounts: account,
  numberPages: (r) => edgesFrom(r, 0),
  spaces: space,
  posts: post,
  erasures: (r) => r.bytes(),
  governance: (r) => ({
    seats: roster(r).seats.map(({ id, nodeKey }) => ({ id, nodeKey })),
    supply: r.varint(),
    operators: r.list(() => ({ seatId: r.varint(), account: r.varint(), publicAddress: r.text(), movedTo: r.text() })),
    proposalCount: r.varint(),
    proposals: r.list(() => ({ number: r.varint(), proposer: r.varint(), time: r.varint(), change: change(r).kind, approvers: r.list(number) })),
    convictions: r.list(() => ({ seatId: r.varint(), nodeKey: r.hex(), height: r.varint(), time: r.varint() })),
    lastSuspensionTime: r.varint(),
    paymentsBusyUntilMicros: r.varint(),
    archives: {
      required: r.varint(), listed: r.list(() => ({ account: r.varint(), address: r.text(), attested: reach(r), time: r.varint() })),
      released: reach(r), waived: reach(r), tallied: reach(r),
    },
  }),
};

const PHASES = ['starting', 'catching up', 'serving', 'halted', 'filling in', 'stalled'];

const PROBLEMS = [
  'malformed', 'too-large', 'wrong-network', 'bad-signature', 'wrong-key', 'expired', 'already-used',
  'not-found', 'too-many', 'overloaded', 'not-ready', 'behind', 'outcome-unknown', 'frozen', 'over-quota', 'archived',
];
Object.assign(PROBLEMS, { 18: 'no-pass', 19: 'forbidden' });

const inclusion = (r) => ({ id: r.hex(), position: r.varint(), outcome: outcome(r), path: r.list(hash) });

export const reply = (r) =>
  oneOf(r, {
    0: () => ({ kind: 'problem', code: PROBLEMS[r.varint()], detail: r.text(), overQuota: r.optional(() => ({ quota: r.varint(), isCoops: r.flag(), retryAfterSeconds: r.varint() })) }),
    1: () => ({ kind: 'receipt', ...inclusion(r) }),
    2: () => ({ kind: 'closed', proof: stateProof(r) }),
    3: () => ({ kind: 'value', proof: stateProof(r) }),
    4: () => ({ kind: 'stateHash', hash: r.hex() }),
    5: () => ({ kind: 'blocks', blocks: r.list(() => ({ ...certified(r), body: r.bytes() })) }),
    6: () => ({
      kind: 'status', network: r.hex(), nodeId: r.varint(), phase: PHASES[r.varint()], reason: r.text(), peers: r.varint(),
      signers: r.varint(), round: r.varint(), eventsHeld: r.varint(), newestVersion: r.varint(), epoch: r.varint(), height: r.varint(), position: r.varint(), pendingActions: r.varint(),
    }),
    20: () => ({ kind: 'lines', before: lineChain(r), lines: r.bytes() }),
    21: () => ({ kind: 'entry', action: r.bytes(), ...inclusion(r) }),
  });

export const frame = (r) =>
  oneOf(r, {
    1: () => ({ kind: 'genesis', genesis: genesis(r) }),
    2: () => ({ kind: 'nextEpoch', ...certified(r), version: r.varint(), vacated: r.list(() => r.varint()), seated: r.list(keptSeat) }),
    3: () => ({ kind: 'at', header: header(r), certificate: r.optional(certificate) }),
    4: () => ({ kind: 'reply', tag: r.varint(), reply: reply(r) }),
    7: () => ({ kind: 'part', tag: r.varint(), isLast: r.flag(), bytes: r.bytes() }),
  });
