import { useSignal } from "@preact/signals";
import {
  type AnyEntry,
  accountName,
  type CheckedStatement,
  type CheckedTally,
  checkStatementProof,
  checkTallyProof,
  isStatementProof,
  isTallyProof,
  signerIndices,
  statementAsCsv,
  toHex,
  Verifier,
} from "../../src/index.ts";
import { Card, download, Field, FileDrop, Form } from "../parts.tsx";
import { networkUnit } from "../unit.ts";
import { credits, entryWords, figure, receiptFault, refusal, when, whyLeftOut } from "../words.ts";

import { Tally } from "./tally.tsx";

const MAX_RECEIPT_FILE_BYTES = 64 << 20;

type Checked = AnyEntry | CheckedStatement | CheckedTally;

/** Needs no node. Somebody who has chosen no network gives its id here. */
export function Check({ verifier: given }: { verifier?: Verifier }) {
  const chosen = useSignal(given);
  const verifier = chosen.value;
  const choose = (field: (name: string) => string) => {
    chosen.value = Verifier.of(field("network"));
  };
  return (
    <Card title="Check a receipt" class="narrow">
      <p>
        A receipt proves what happened, to anyone, for ever. So does the proof of a statement or a tally. Checking one
        asks no node, and works offline.
      </p>
      {verifier ? (
        <Checker verifier={verifier} />
      ) : (
        <Form button="Continue" onSubmit={choose}>
          <Field
            label="Network id"
            name="network"
            rows={2}
            hint="From your co-op, not from whoever gave you the receipt."
          />
        </Form>
      )}
    </Card>
  );
}

const checkFile = (verifier: Verifier, contents: Uint8Array): Promise<Checked> =>
  isTallyProof(contents)
    ? checkTallyProof(verifier, contents)
    : isStatementProof(contents)
      ? checkStatementProof(verifier, contents)
      : verifier.checkReceiptFile(contents);

/** A receipt that holds by itself, and not in the history that a rescue went on with, is no forgery. */
async function whyInvalid(verifier: Verifier, contents: Uint8Array, error: unknown): Promise<string> {
  const wasRescued = verifier.restartsFrom(0n).length > 0;
  const heldOnce = wasRescued && (await checkFile(new Verifier(verifier.network), contents).catch(() => undefined));
  return heldOnce
    ? "Nodes did sign it, but it is not in the history with which the network went on after a rescue. Unless it was sent again, it did not happen."
    : receiptFault(error);
}

function Checker({ verifier }: { verifier: Verifier }) {
  const result = useSignal<Checked | string | undefined>(undefined);
  const check = async (file: File) => {
    result.value = undefined;
    const contents = new Uint8Array(await file.slice(0, MAX_RECEIPT_FILE_BYTES).arrayBuffer());
    const start = performance.now();
    result.value = await checkFile(verifier, contents).catch((error) => whyInvalid(verifier, contents, error));
    networkUnit.value = verifier.unit ?? networkUnit.value;
    performance.measure("check receipt", { start });
  };
  const found = result.value;
  return (
    <>
      <FileDrop label="Choose a receipt, or drop it here" onFile={check} />
      <div role="status" data-testid="finding">
        {typeof found === "string" && (
          <>
            <h3 class="bad">This is not a valid receipt</h3>
            <p>{found}</p>
          </>
        )}
        {typeof found === "object" &&
          ("rows" in found ? (
            <StatementFinding statement={found} />
          ) : "poll" in found ? (
            <>
              <h3 class="good">Valid: a tally of space {String(found.space)}</h3>
              <Tally {...found} />
            </>
          ) : (
            <Finding verifier={verifier} entry={found} />
          ))}
      </div>
    </>
  );
}

function StatementFinding({ statement }: { statement: CheckedStatement }) {
  const { account, period, opening, closing, position } = statement;
  return (
    <>
      <h3 class="good">Valid: a whole statement</h3>
      <p>
        Account {accountName(account)} had {credits(opening)} at {when(period.from)}, and {credits(closing)} at{" "}
        {when(period.until)}. No line is left out, up to position {figure(position)}.
        {!statement.isFinal && " A later position may still have been dated in its last millisecond."}
      </p>
      <p>That says nothing of a CSV or OFX file that came with it. The proved lines are here:</p>
      <Form
        button="Save as CSV"
        quiet
        onSubmit={() => download(`statement-${accountName(account)}.csv`, statementAsCsv(statement))}
      />
    </>
  );
}

function Finding({ verifier, entry }: { verifier: Verifier; entry: AnyEntry }) {
  const { receipt } = entry;
  const { who, what } = entryWords(entry);
  const { header, certificate } = receipt.block;
  const { outcome, position } = receipt.inclusion;
  const isDone = outcome.verdict === "done";
  return (
    <>
      {isDone ? <h3 class="good">Valid: this was done</h3> : <h3 class="bad">This was refused, and did not happen</h3>}
      <dl>
        <dt>Who</dt>
        <dd>{who}</dd>
        <dt>What</dt>
        <dd>{what}</dd>
        {!isDone && (
          <>
            <dt>Why not</dt>
            <dd>{"payment" in entry ? whyLeftOut(outcome.verdict) : refusal(outcome.verdict)}</dd>
          </>
        )}
        <dt>When</dt>
        <dd>
          {when(header.time)}, at position {figure(position)}
        </dd>
        <dt>Signed by</dt>
        <dd>
          {signerIndices(certificate).length} of the {verifier.roster(header.epoch).seats.length} nodes
        </dd>
        <dt>Network</dt>
        <dd>
          <code>{toHex(verifier.network)}</code>
        </dd>
      </dl>
    </>
  );
}
