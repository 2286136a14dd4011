/** What a change of the member's own keys means for all their closed spaces and sealed references. */
import { ClosedSpace, handOverReferences } from "../src/index.ts";
import type { Session } from "./session.ts";

export const canOpenSpaces = async ({ key }: Session) => isSecureContext && (await key.openingSecret()) !== undefined;

const spacesOf = async (session: Session) =>
  (await canOpenSpaces(session)) ? ClosedSpace.allOf(session.member, session.connection.once) : [];

/** It hands over all that it can, and throws if that is not all. */
export async function handOver(session: Session, key: Uint8Array): Promise<void> {
  const failures: unknown[] = [];
  const note = (error: unknown) => failures.push(error);
  if (await canOpenSpaces(session)) await handOverReferences(session.member, key, session.connection.once).catch(note);
  for (const space of await spacesOf(session)) await space.handOver(key).catch(note);
  if (failures.length > 0) throw failures[0];
}
