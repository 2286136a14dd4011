/** Finding more nodes among the public addresses that operators have signed (PROTOCOL.md, section 8). */
import { NodeLink } from "./node.ts";
import type { Governance } from "./state.ts";
import type { Verifier } from "./verifier.ts";
import { equal, toHex } from "./wire.ts";

const NODES_DRAWN = 12;
const TIMEOUT_MILLIS = 3_000;

export interface Found {
  readonly address: string;
  readonly roundTripMillis: number;
}

/**
 * The list is proved and the few are drawn here by lot, so no node has a say in where a device goes. Without TLS an operator
 * could have devices knock at any port of their own home networks, so that is allowed only if the member's own node has none.
 */
export async function discover(verifier: Verifier, governance: Governance, ownNode: string): Promise<Found[]> {
  const { roster, operators, convictions } = governance;
  const isInGoodStanding = (seatId: bigint) =>
    roster.seats.some((seat) => seat.id === seatId && !convictions.some(({ nodeKey }) => equal(nodeKey, seat.nodeKey)));
  const scheme = ownNode.startsWith("https:") ? "https:" : "http";
  const drawn = operators
    .filter(({ seatId, publicAddress }) => publicAddress.startsWith(scheme) && isInGoodStanding(seatId))
    .map((operator) => ({ ...operator, lot: Math.random() }))
    .sort((left, right) => left.lot - right.lot)
    .slice(0, NODES_DRAWN);
  const probes = drawn.map(({ seatId, publicAddress }) => probe(verifier, seatId, publicAddress).catch(() => []));
  return (await Promise.all(probes)).flat();
}

/** An outsider, or another co-op's node, gets this one small request and no more. The second is timed, having no handshake. */
async function probe(verifier: Verifier, seatId: bigint, address: string): Promise<Found[]> {
  const attempt = { signal: AbortSignal.timeout(TIMEOUT_MILLIS), isRepeat: false, onTaken() {} };
  const status = () => new NodeLink(address, verifier).json<{ network: string; node: number }>("/v1/status", attempt);
  const { network, node } = await status();
  if (network !== toHex(verifier.network) || node !== Number(seatId)) return [];
  const start = performance.now();
  await status();
  return [{ address, roundTripMillis: Math.round(performance.now() - start) }];
}
