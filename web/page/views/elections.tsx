/** Officers say who elects their successors, and those voters propose a board. */
import { accountName, type Bylaws, Operation, queries, sorts, votersOf } from "../../src/index.ts";
import { ConfirmedForm, type Question, Warning } from "../confirmation.tsx";
import { accountsIn, Field, type Fields, Folded, Loaded, wholeNumber } from "../parts.tsx";
import type { Session } from "../session.ts";
import { bylawsWords, counted, refusal, slateWords, when } from "../words.ts";
import { Who } from "./payee.tsx";
import { Streamed } from "./streamed.tsx";

export async function reviewBylaws(session: Session, treasury: bigint, bylaws: Bylaws | undefined): Promise<Question> {
  const { client, once } = session.connection;
  const roll = bylaws && (await session.connection.read(queries.entry(sorts.rolls, bylaws.space, bylaws.roll))).value;
  if (bylaws && roll?.stage !== "fixed") throw new RangeError(refusal("no such roll"));
  return {
    title: `Shall ${accountName(treasury)} ${bylawsWords(bylaws)}?`,
    says:
      bylaws && roll
        ? [
            <Warning key="few">
              If the others stay away, {counted(bylaws.quorum / 2n + 1n, "voter")} of these {String(roll.size)} can take
              the treasury. Make sure that each is a member, and is there once.
            </Warning>,
            <Streamed key="roll" label="Voters" open={() => votersOf(client, bylaws.space, bylaws.roll, once)}>
              {(account) => <Who session={session} account={account} />}
            </Streamed>,
          ]
        : ["An election that is open still counts."],
    button: "Yes, approve",
    act: () => session.outbox.send({ kind: "adoptBylaws", treasury, bylaws }),
  };
}

/** An earlier board may have left bylaws or an election behind, in a space that this one cannot read. So neither is folded away. */
export function WhoElects({ session, account }: { session: Session; account: bigint }) {
  const load = () => session.connection.read(queries.entry(sorts.constitution, account, true));
  return (
    <Loaded key={session.receipts} load={load}>
      {({ value, time }) => (
        <>
          {value && time < value.busyUntil && (
            <p class="notice">
              An election has been called. Unless it is lost or seated already, it can replace the officers until{" "}
              {when(value.busyUntil)}.
            </p>
          )}
          {value?.bylaws && (
            <>
              <p>It is to {bylawsWords(value.bylaws)}.</p>
              <ConfirmedForm button="End that" quiet review={() => reviewBylaws(session, account, undefined)} />
            </>
          )}
        </>
      )}
    </Loaded>
  );
}

export function AdoptBylaws({ session, account }: { session: Session; account: bigint }) {
  const review = (field: Fields) =>
    reviewBylaws(session, account, {
      space: wholeNumber(field("space"), "A space's number"),
      roll: wholeNumber(field("roll"), "A roll's number"),
      quorum: wholeNumber(field("ballots"), "The number of ballots"),
      seconds: 86_400n * wholeNumber(field("days"), "The number of days"),
    });
  return (
    <Folded summary="Let the members elect its officers">
      <ConfirmedForm button="Review the bylaws" review={review}>
        <div class="pair">
          <Field label="In which space" name="space" />
          <Field label="By which roll" name="roll" hint="Any poll there shows its own." />
        </div>
        <div class="pair">
          <Field label="Ballots needed" name="ballots" />
          <Field label="Days to vote" name="days" initial="7" />
        </div>
      </ConfirmedForm>
    </Folded>
  );
}

export function CallElection({ session, space }: { session: Session; space: bigint }) {
  const review = async (treasury: bigint, { roll }: Bylaws, field: Fields): Promise<Question> => {
    const trustees = await Promise.all(accountsIn(field("officers")).map((account) => session.asTrustee(account)));
    const quorum = wholeNumber(field("deciding"), "The number");
    const slate = { treasury, board: { areOfficers: true, trustees, quorum, delaySeconds: 0n } };
    const operation: Operation = { kind: "callElection", space, roll, slate };
    // It throws before the member is asked.
    Operation.encode(operation);
    return {
      title: `Propose ${slateWords(slate)}?`,
      says: ["They win with more than half of the ballots."],
      button: "Yes, call it",
      act: () => session.outbox.send(operation),
    };
  };
  return (
    <Loaded load={() => session.connection.read(queries.entries(sorts.bylaws, space, 0n))}>
      {({ value }) =>
        value?.entries.length ? (
          value.entries.map(
            ({ key, value: { bylaws } }) =>
              bylaws && (
                <ConfirmedForm
                  key={String(key)}
                  button="Review the slate"
                  review={(field) => review(key, bylaws, field)}
                >
                  <p>
                    The treasury {accountName(key)} is to {bylawsWords(bylaws)}.
                  </p>
                  <Field
                    label="The new officers"
                    name="officers"
                    hint="Two to fifteen accounts, with commas between."
                  />
                  <Field label="How many of them decide" name="deciding" />
                </ConfirmedForm>
              ),
          )
        ) : (
          <p>No treasury's officers have agreed to be elected here.</p>
        )
      }
    </Loaded>
  );
}
