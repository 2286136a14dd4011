// An account's chain of lines: docs/PROTOCOL.md, section 6.1.
import { Reader, demand, fromHex, join, octet, sha256, text, varint } from './encoding.js';

export const [NONE, PAID, RECEIVED, ISSUED, UNMOVED, BOUNCED] = [0, 1, 2, 3, 4, 5];
export const NO_LINES = { position: 0, head: '00'.repeat(32) };

export const encodeChain = ({ position, head }) => (position === 0 ? varint(0) : join(varint(position), fromHex(head)));

/** The chain with one more line. */
export function extended(chain, { position, time, numberPlusOne, verdict, flow, counterparty, amount, reference }) {
  const line = [varint(position - chain.position), varint(time), varint(numberPlusOne), ...(numberPlusOne > 0 ? [octet(verdict)] : []), octet(flow)];
  if (flow !== NONE) line.push(varint(counterparty), varint(amount), text(reference));
  return { position, head: sha256(fromHex(chain.head), ...line) };
}

/** The lines of a page, or throws unless they lead to that chain. */
export function openPage({ before, lines: encoded }, end) {
  const lines = [];
  let chain = before;
  for (const r = new Reader(encoded); !r.isDone; chain = extended(chain, lines.at(-1))) {
    const line = { position: chain.position + r.varint(), time: r.varint(), numberPlusOne: r.varint() };
    if (line.numberPlusOne > 0) line.verdict = r.octet();
    line.flow = r.octet();
    lines.push(line.flow === NONE ? line : { ...line, counterparty: r.varint(), amount: r.varint(), reference: r.text() });
  }
  demand(lines.length > 0 && chain.position === end.position && chain.head === end.head, 'a page of lines does not lead to its chain');
  return lines;
}
