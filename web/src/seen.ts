/** How far a client has seen the network come, so that no read goes back (PROTOCOL.md, section 8). */

import { EpochId, type Header } from "./blocks.ts";
import type { Verifier } from "./verifier.ts";
import { type Decoded, equal, list, record, text, varint, where } from "./wire.ts";

/** The newest block that was seen on a branch. The next restart takes back all above its own position. */
const Mark = record({ branch: EpochId, position: varint, time: varint });
type Mark = Decoded<typeof Mark>;

const LABEL = "commons/seen/1";

/** `promised` is a position that the client was told of without its branch, until it has seen as much itself. */
export const Seen = record({
  label: where(text, (label) => label === LABEL, "it does not begin as a bookmark does"),
  promised: varint,
  marks: list(Mark),
});
export type Seen = Decoded<typeof Seen>;

export const toldOf = (promised: bigint): Seen => ({ label: LABEL, promised, marks: [] });

/** Stands for the last branch that began in the first version, which kept a position without one. */
const IN_VERSION_1 = { number: 0n, hash: new Uint8Array(32) };
const isOfVersion1 = ({ branch }: Mark) => equal(branch.hash, IN_VERSION_1.hash);
const isKnown = (mark: Mark, verifier: Verifier) => isOfVersion1(mark) || verifier.contains(mark.branch);

export const withVersion1 = (seen: Seen, position: bigint): Seen => ({
  ...seen,
  marks: [...seen.marks, { branch: IN_VERSION_1, position, time: 0n }],
});

const max = (left: bigint, right: bigint) => (left > right ? left : right);

/** What is left of a mark on the verifier's last branch. One of a branch that it does not know stays as it is. */
function carried(mark: Mark, verifier: Verifier): Mark {
  if (!isKnown(mark, verifier) || verifier.knownRosters === 0) return mark;
  const restart = verifier
    .restartsFrom(mark.branch.number)
    .find(({ epoch }) => !isOfVersion1(mark) || verifier.roster(epoch + 1n).version > 1n);
  const kept = restart && mark.position >= restart.position ? restart : mark;
  return { ...mark, branch: verifier.branch, position: kept.position };
}

export const positionOf = ({ promised, marks }: Seen, verifier: Verifier) =>
  marks
    .filter((mark) => isKnown(mark, verifier))
    .map((mark) => carried(mark, verifier).position)
    .reduce(max, promised);

/** Whether a branch that the verifier lacks was seen as late as that block, whose node then lags or is hiding a rescue. */
export const hidesARescue = ({ marks }: Seen, { time }: Header, verifier: Verifier) =>
  marks.some((mark) => mark.time >= time && !isKnown(mark, verifier) && !verifier.hasLeft(mark.branch));

/** One mark for each branch. Those of other histories go once the verifier's has been seen to outlive them. */
export function joined(seen: Seen, more: Omit<Seen, "label">, verifier: Verifier): Seen {
  const marks: Mark[] = [];
  for (const mark of [...seen.marks, ...more.marks].map((each) => carried(each, verifier))) {
    const at = marks.findIndex(({ branch }) => equal(branch.hash, mark.branch.hash));
    const [{ position, time } = mark] = at < 0 ? [] : marks.splice(at, 1);
    marks.push({ ...mark, position: max(position, mark.position), time: max(time, mark.time) });
  }
  const own = marks.find(({ branch }) => verifier.contains(branch));
  const promised = max(seen.promised, more.promised);
  return {
    ...toldOf(own && own.position >= promised ? 0n : promised),
    marks: marks.filter((mark) => mark === own || (mark.time >= (own?.time ?? 0n) && !verifier.hasLeft(mark.branch))),
  };
}
