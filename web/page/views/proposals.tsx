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

const BUDGET_MILLIS = 30_000;

/** Until the network runs version 4, some of its nodes may not know the council's query. */
export async function readCouncil(connection: Connection): Promise<Reading<Council | undefined>> {
  if ((connection.client.verifier.version ?? 0n) >= 4n) return connection.read(queries.council());
  const reading = await connection.read(queries.governance());
  return { ...reading, value: reading.value && councilOf(reading.value) };
}

function ProposedChange({ connection, change }: { connection: Connection; change: SingleChange }) {
  const coop = change.kind === "setBudget" ? change.coop : undefined;
  const look = async () => (coop === undefined ? undefined : (await connection.read(queries.coop(coop))).value?.budget);
  return <strong>{changeWords(change, useWatched(look, [coop], BUDGET_MILLIS).value)}. </strong>;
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
                <ProposedChange key={place} connection={connection} change={part} />
              ))}
              Proposal {String(number)}, by co-op {String(proposerSeatId)}, has {votesFor(council, proposal, now)} of
              the {approvalsNeeded(council, proposal, now)} approvals that it needs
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
