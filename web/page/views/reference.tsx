import { type Line, queries, sealedReferenceIn, shareReferences } from "../../src/index.ts";
import { canOpenSpaces } from "../closed-spaces.ts";
import { ConfirmedForm } from "../confirmation.tsx";
import { Folded, useLoaded } from "../parts.tsx";
import type { Session } from "../session.ts";
import { RenewKey } from "./key-file.tsx";

const UNREAD = {
  erased: "Its reference has been erased.",
  unavailable: "No node has given its sealed reference yet.",
  locked: "Its reference is sealed for other devices. The other side can share it again, from their statement.",
};

export function RenewalIfLocked({ session, lines }: { session: Session; lines: readonly Line[] }) {
  const canOpen = useLoaded(() => canOpenSpaces(session), [session]).value ?? true;
  const isNeeded = !canOpen && isSecureContext && lines.some((line) => sealedReferenceIn(line.reference));
  return isNeeded ? <RenewKey session={session} /> : null;
}

export function LineReference({ session, line }: { session: Session; line: Line }) {
  const { references, connection, outbox, member } = session;
  const sealed = sealedReferenceIn(line.reference);
  const text = references.textOf(line);
  const shown = text && (
    <small>
      <bdi>{text}</bdi>
    </small>
  );
  if (!sealed) return <>{shown}</>;
  const state = references.of(line)?.state;
  if (state !== "open") return <small>{state ? UNREAD[state] : "Opening its reference…"}</small>;
  const erase = () => ({
    title: "Erase this reference?",
    says: ["It is erased for both of you, and cannot be brought back. The payment stays, and so do saved receipts."],
    button: "Erase it",
    async act() {
      const { settled } = await outbox.send((await connection.read(queries.erasure(sealed.post))).value);
      settled.then(() => references.reopen([line])).catch(() => {});
    },
  });
  const share = () => ({
    title: "Share your references again?",
    says: [
      "The devices that now hold their account can then read the references of all payments between you. Do this if they ask, as after a recovery.",
    ],
    button: "Share them",
    act: () => shareReferences(member, line.counterparty, connection.once),
  });
  return (
    <>
      {shown}
      <Folded summary="Sealed">
        <ConfirmedForm button="Erase" quiet review={erase} />
        <ConfirmedForm button="Share again" quiet review={share} />
      </Folded>
    </>
  );
}
