import {
  approvalsNeeded,
  type Council,
  councilOf,
  deadlineOf,
  PROPOSAL_LIFE_MILLIS,
  partsOf,
  queries,
  type Reading,
  type SingleChange,
  votesFor,
} from "../../src/index.ts";
import type { Connection } from "../connection.ts";
import { Card, useWatched } from "../parts.tsx";
import { changeWords, when } from "../words.ts";
import { SeatName } from "./seat-name.tsx";

const BUDGET_MILLIS = 30_000;
const MAX_NAMED = 10;

function seatsIn(change: SingleChange): readonly bigint[] {
  if (change.kind === "remove") return [change.seatId];
  if (change.kind === "replace") return [change.seat.id];
  if (change.kind === "setBudget") return [change.coop];
  return change.kind === "setCeiling" ? change.coops : [];
}

/** Until the network runs version 4, some of its nodes may not know the council's query. */
export async function readCouncil(connection: Connection): Promise<Reading<Council | undefined>> {
  if ((connection.client.verifier.version ?? 0n) >= 4n) return connection.read(queries.council());
  const reading = await connection.read(queries.governance());
  return { ...reading, value: reading.value && councilOf(reading.value) };
}

/** A new budget is shown beside the one that it would replace, once that has been read. */
function ProposedChange({
  connection,
  council,
  change,
}: {
  connection: Connection;
  council: Council;
  change: SingleChange;
}) {
  const coop = change.kind === "setBudget" ? change.coop : undefined;
  const look = async () => (coop === undefined ? undefined : (await connection.read(queries.coop(coop))).value?.budget);
  const named = seatsIn(change).filter((id) => council.cards.some(({ seatId }) => seatId === id));
  return (
    <>
      <strong>{changeWords(change, useWatched(look, [coop], BUDGET_MILLIS).value)}. </strong>
      {named.slice(0, MAX_NAMED).map((id) => (
        <span key={id}>
          That is co-op <SeatName council={council} id={id} />.{" "}
        </span>
      ))}
    </>
  );
}

export function Proposals({ connection, council, now }: { connection: Connection; council: Council; now: bigint }) {
  const open = council.proposals.filter(({ time }) => now <= time + PROPOSAL_LIFE_MILLIS);
  if (open.length === 0) return null;
  return (
    <Card title="Open proposals">
      <ul>
        {open.map((proposal) => {
          const { number, proposerSeatId, time, change } = proposal;
          const deadline = deadlineOf(proposal, now);
          return (
            <li key={number}>
              {partsOf(change).map((part, place) => (
                <ProposedChange key={place} connection={connection} council={council} change={part} />
              ))}
              Proposal {String(number)}, by co-op <SeatName council={council} id={proposerSeatId} />, has{" "}
              {votesFor(council, proposal, now)} of the {approvalsNeeded(council, proposal, now)} approvals that it
              needs
              {deadline !== undefined && ` before ${when(deadline)}`}. It lapses on {when(time + PROPOSAL_LIFE_MILLIS)}.
              {change.kind === "bundle" && change.reason && (
                <>
                  {" "}
                  Its proposer's reason: <q dir="auto">{change.reason}</q>
                </>
              )}
            </li>
          );
        })}
      </ul>
    </Card>
  );
}
