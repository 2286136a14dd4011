// What hangs from a header: docs/PROTOCOL.md, sections 2, 5 and 6. Each function throws if the proof fails.
import { Reader, demand, fromHex, join, octet, sha256, text, varint } from './encoding.js';
import * as shapes from './shapes.js';
import { entriesUnder } from './tree.js';

export const leaf = (value) => sha256(octet(0), value);
const node = (left, right) => sha256(octet(1), fromHex(left + right));

function demandIncluded(value, index, size, path, root) {
  demand(index >= 0 && index < size, 'a leaf is outside its tree');
  let hash = leaf(value);
  let used = 0;
  for (let last = size - 1; last > 0; index >>= 1, last >>= 1) {
    if (index % 2 === 1) hash = node(path[used++], hash);
    else if (index < last) hash = node(hash, path[used++]);
  }
  demand(used === path.length && hash === root, 'a path does not lead to its root');
}

export function rootOf(hashes) {
  if (hashes.length <= 1) return hashes[0] ?? sha256();
  const split = 2 ** Math.ceil(Math.log2(hashes.length) - 1);
  return node(rootOf(hashes.slice(0, split)), rootOf(hashes.slice(split)));
}

export function openReceipt(id, receipt, header) {
  const { position, outcome, path } = receipt;
  demand(receipt.id === id, 'the receipt is for another action');
  const index = position - (header.position - header.actionCount + 1);
  demandIncluded(join(fromHex(id), outcome.encoded), index, header.actionCount, path, header.actionsRoot);
  return { position, verdict: outcome.verdict, created: outcome.created };
}

/** The record with that number in that array, or null if it is proved not to exist. */
export function openRecord(array, number, proof, header) {
  if (array === 'posts') return openPost(number, proof, header);
  const record = openLeaf(array, number, proof, header);
  demand(record?.hasMoreRoles || proof.body.length === 0, 'a body is left over');
  if (!record?.hasMoreRoles) return record;
  const more = entriesUnder('01', record.tree, proof.body).flatMap(({ value }) => Reader.whole(value, (r) => r.list(shapes.role)));
  return { ...record, hasMoreRoles: false, roles: [...record.roles, ...more].sort((a, b) => a - b) };
}

export const SORTS = { members: 16, moderators: 17, listings: 18, acceptedTenants: 30, claims: 32, debts: 33, offers: 34, polls: 66, ballots: 69, records: 73 };
/** The lowest key of each is so many zeros, or else one. */
export const LOWEST_KEY_BYTES = { claims: 10, debts: 10, offers: 10, ballots: 2, records: 0 };

const keyNumber = (r) => parseInt(r.bytes().toString('hex') || '0', 16);

const ROWS = {
  polls(key, value) {
    const { question, voters, quorum, closes, announced, ballots, votes } = Reader.whole(value, shapes.poll);
    return [keyNumber(key), question, voters, quorum, closes, announced ?? closes, ballots, votes];
  },
  ballots: (key, value) => [keyNumber(key), keyNumber(key), Reader.whole(value, shapes.ballot).choices],
  records: (key, value, length) => [key.take(length).toString(), Reader.whole(value, shapes.spaceRecord)],
};

/** Without the records that have expired. */
function openRows(list, space, proof, header) {
  const entries = entriesUnder(SORTS[list].toString(16), openLeaf('spaces', space, proof, header).tree, proof.body);
  const rows = entries.map(({ key, value }) => ROWS[list](new Reader(fromHex(key.slice(2))), value, key.length / 2 - 1));
  return { asOf: header.time, rows: rows.filter(([, { expires }]) => !expires || header.time < expires) };
}

/** One of a space's lists, which must be whole, as pairs of an account and its role or whether it is banned. */
export function openList(list, space, proof, header) {
  if (list in ROWS) return openRows(list, space, proof, header);
  if (list === 'acceptedTenants') return { tenants: accountsEntries(list, space, proof, header).map(({ key }) => Reader.whole(fromHex(key.slice(2)), keyNumber)) };
  if (SORTS[list] >= SORTS.claims) return openClaims(list, space, proof, header);
  const record = openLeaf('spaces', space, proof, header);
  const pairOf = ({ key, value }) => [parseInt(key.slice(4) || '0', 16), list === 'listings' ? Reader.whole(value, shapes.listing).isBan : value[0]];
  return record && { pairs: entriesUnder(SORTS[list].toString(16), record.tree, proof.body).map(pairOf) };
}

const accountsEntries = (list, account, proof, header) => entriesUnder(SORTS[list].toString(16), openLeaf('accounts', account, proof, header).tree, proof.body);

/** Each as one text: the other party, the slot, and the claim's fields. */
function openClaims(list, account, proof, header) {
  const place = (r) => [keyNumber(r) - 1, r.hex(8) && keyNumber(r)];
  const fields = (r) => [r.text(), ...Array.from({ length: 6 }, () => r.varint())];
  return { claims: accountsEntries(list, account, proof, header).map(({ key, value }) => [Reader.whole(fromHex(key.slice(2)), place), Reader.whole(value, fields)].join()).sort() };
}

/** Its `bodyHash` is null if it is proved to be erased. */
function openPost(number, proof, header) {
  const post = openLeaf('posts', number, { ...proof, leaves: proof.leaves.slice(0, 1) }, header);
  demand(post || proof.leaves.length === 0, 'a leaf is left over');
  const places = post && openLeaf('erasures', Math.floor(number / 65_536), { ...proof, leaves: proof.leaves.slice(1) }, header);
  const erased = !places ? [] : places.length === 8192 ? shapes.setBits(places) : Array.from({ length: places.length / 2 }, (_, at) => places.readUInt16BE(2 * at));
  const record = erased.includes(number % 65_536) ? { ...post, bodyHash: null } : post;
  demand(record?.bodyHash ? sha256(proof.body) === record.bodyHash : proof.body.length === 0, 'the body is not that of the post');
  return record;
}

/** The sum of the stalls so far. The deadlines of polls and delays are stored less that. */
export function stalledIn({ summary }) {
  const last = summary.later?.at(-1);
  return last?.root === sha256(text('commons/stalls/1')) ? last.count : 0;
}

function leafOfAccount(record) {
  const afterCoop = record.findIndex((byte, at) => at >= 32 && byte < 0x80) + 1;
  const details = new Reader(record.subarray(afterCoop + 2));
  const rest = afterCoop + 2 + (record[afterCoop] === 0x81 ? details.withBytes(() => ({ bytes: details.bytes() })).encoded.length : 0);
  return record[afterCoop] >= 0x80 ? join(record.subarray(0, rest), fromHex(sha256(record.subarray(rest)))) : record;
}

/** In the array of accounts. A number of another series than its place has is beyond every count. */
function placeOf(account, { later }) {
  const place = account % 1e8;
  const first = later?.findLast(({ count, root }) => root === sha256(text('commons/series/1')) && count % 1e8 <= place)?.count ?? 0;
  return account - place === first - (first % 1e8) ? place : Infinity;
}

function openLeaf(array, asked, { summary, leaves }, header) {
  const number = array === 'accounts' ? placeOf(asked, summary) : asked;
  demand(sha256(text('commons/state/1'), summary.encoded) === header.stateRoot, 'the summary is of another state');
  const { count, root } = summary[array];
  demand(leaves.length === (number < count ? 1 : 0), 'a leaf is missing or left over');
  if (number < count) demandIncluded(array === 'accounts' ? leafOfAccount(leaves[0].record) : leaves[0].record, number, count, leaves[0].path, root);
  return number < count ? Reader.whole(leaves[0].record, shapes.records[array]) : null;
}

/** An account, with the page of used numbers that has this one, if any does. */
export function openNumber(account, number, proof, header) {
  const part = (from, to) => ({ ...proof, leaves: proof.leaves.slice(from, to) });
  const record = openLeaf('accounts', account, part(0, 1), header);
  const index = record.pages.findIndex(({ end }) => number < end);
  demand(index >= 0 || proof.leaves.length === 1, 'a leaf is left over');
  if (index < 0) return record;
  const { end, page } = record.pages[index];
  return { ...record, page: { from: record.pages[index - 1]?.end ?? 0, end, used: openRecord('numberPages', page, part(1), header) } };
}

/** The run with that payer and that very name, or null if the payer's tree has none. */
export function openRun(payer, name, folded, proof, header) {
  const key = `04${[folded, name].map((spelling) => sha256(Buffer.from(spelling)).slice(0, 16)).join('')}`;
  const [found] = entriesUnder(key, openLeaf('accounts', payer, proof, header)?.tree, proof.body);
  return found ? Reader.whole(found.value, shapes.run) : null;
}

/** The signature on a forger's event counts as zeros. What the reader gives are views, so they are blanked in a copy. */
export function hashOfBody(encoded) {
  const copy = Buffer.from(encoded);
  for (const { event, item } of Reader.whole(copy, shapes.body).evidence) {
    if (item) event.encoded.fill(0, event.encoded.length - 64);
  }
  return sha256(copy);
}

const DONE = Buffer.of(0, 0);

export const BATCH_ROWS = 256;

export const encodeRow = (recipient, amount, reference) => join(varint(recipient), reference ? join(varint(0), varint(amount), text(reference)) : varint(amount));

export const payment = (payer, name, row, ...fields) => join(octet(3), varint(payer), text(name), varint(row), encodeRow(...fields));

/** What takes the positions after an action's own, encoded. */
export function paymentsOf(action, verdict) {
  const { kind, name, index } = action.operation;
  if (!['payBatch', 'sendSchedule'].includes(kind) || verdict !== 0) return [];
  return rowsOf(action).map(({ payer, recipient, amount, reference, hold }, place) =>
    join(octet(hold ? 5 : 3), payment(payer, name, index * BATCH_ROWS + place, recipient, amount, reference).subarray(1)));
}

/** A batch's rows, each with its payer, and its terms if it is held. */
export const rowsOf = ({ signer, operation: { schedule, rows } }) => rows.map((row, place) => ({ payer: schedule?.owner ?? signer, ...schedule?.legs[place], ...row }));

function saltOfRow(batch, row) {
  const salt = fromHex(sha256(fromHex(sha256(batch)), varint(row))).subarray(0, 8);
  salt[0] |= 0x80;
  return [octet(0x81), salt];
}

export function openBody(encoded, header) {
  const { evidence, actions, ruling } = Reader.whole(encoded, shapes.body);
  const leaves = actions.flatMap(({ action, outcome }) => [
    leaf(join(fromHex(sha256(action)), outcome.encoded)),
    ...paymentsOf(Reader.whole(action, shapes.action), outcome.verdict).map((payment, row) => leaf(join(fromHex(sha256(payment)), ...(outcome.encoded[0] === 0x81 ? saltOfRow(action, row) : []), Buffer.of(new Map(outcome.skipped).get(row) ?? 0, 0)))),
  ]);
  if (ruling) leaves.push(leaf(join(fromHex(sha256(ruling.encoded)), DONE)));
  demand((ruling?.convicted.length ?? 0) === evidence.length, 'the ruling does not follow from the evidence');
  demand(leaves.length === header.actionCount && rootOf(leaves) === header.actionsRoot, 'the actions are not those of the header');
  return {
    accused: evidence.map(({ accused, event }) => accused ?? event.creator),
    ruledAgainst: ruling ? [...ruling.convicted, ...ruling.suspended] : [],
    rulingId: ruling && sha256(ruling.encoded),
    actions: actions.map(({ action, outcome }) => [action.toString('base64'), outcome.verdict, outcome.created, ...(outcome.skipped ?? [])]),
  };
}

/** Whether the number lies in one of the ranges whose edges these are. */
export const isUsed = (edges, number) => edges.findLastIndex((edge) => edge <= number) % 2 === 0;
