/** A trustee's vote goes with the key that cast it, which may have been a thief's. It stays in the account's record until the next vote. */
import { type Access, accessOf, hasKey, toHex, type Vote } from "../src/index.ts";
import { useWatched } from "./parts.tsx";
import type { Guarded } from "./session.ts";

const REFRESH_MILLIS = 15_000;

function casterOf({ keys, board }: Access, { voter, laterKey }: Vote) {
  const trustee = board.trustees[Number(voter) - keys.length];
  return trustee && { account: trustee.account, key: laterKey ?? trustee.key };
}

/** Of the member's own votes, which needs no read. */
export function hasOwnFallen({ session, access }: Guarded, vote: Vote): boolean {
  const caster = casterOf(access, vote);
  return caster?.account === session.account && session.access !== undefined && !hasKey(session.access, caster.key);
}

/** Of anybody's, by the voters' cards. */
export function useFallen(ward: Guarded): (vote: Vote) => boolean {
  const { session, access } = ward;
  const casters = access.votes.flatMap((vote) => casterOf(access, vote) ?? []);
  const readCard = async (account: bigint) => {
    const { card, time } = await session.readCard(account);
    return [account, accessOf(card, time)] as const;
  };
  const look = async () =>
    new Map(await Promise.all([...new Set(casters.map(({ account }) => account))].map(readCard)));
  const cards = useWatched(look, [casters.map(({ key }) => toHex(key)).join()], REFRESH_MILLIS).value;
  return (vote) => {
    const caster = casterOf(access, vote);
    const card = caster && cards?.get(caster.account);
    return hasOwnFallen(ward, vote) || (caster !== undefined && card !== undefined && !hasKey(card, caster.key));
  };
}
