import { accountName, type Entry } from "../../src/index.ts";
import type { Errand } from "../outbox.ts";
import { ReceiptButton } from "../parts.tsx";
import type { Session } from "../session.ts";
import { figure, operationWords, refusal, setbackWords, when } from "../words.ts";

interface Report {
  readonly tone: "waiting" | "good" | "bad";
  readonly headline: string;
  readonly detail: string;
}

/** The only place that says "Saved", and it needs a verified receipt to say it. */
function report({ action, fate }: Errand): Report {
  switch (fate.kind) {
    case "waiting": {
      const patience = `Do not do it again: this page keeps trying, and it cannot happen twice. It lapses at ${when(action.expiry)}.`;
      const detail = fate.setback
        ? `${setbackWords(fate.setback)} ${patience}`
        : "The co-ops' nodes are agreeing on it.";
      return { tone: "waiting", headline: "Waiting", detail };
    }
    case "receipted": {
      const { outcome, position } = fate.entry.receipt.inclusion;
      return outcome.verdict === "done"
        ? {
            tone: "good",
            headline: "Saved",
            detail: `${creation(fate.entry)}It was done at ${when(fate.entry.receipt.block.header.time)}. Its receipt, for position ${figure(position)}, has been checked.`,
          }
        : { tone: "bad", headline: "Refused", detail: `${refusal(outcome.verdict)} Nothing was changed.` };
    }
    case "expired":
      return {
        tone: "bad",
        headline: "Not done",
        detail: "It lapsed before the nodes agreed on it, and now it never can happen. It is safe to do it again.",
      };
    case "displaced":
      return {
        tone: "bad",
        headline: "Not done",
        detail:
          "Something else that this account did took its place, and now it never can happen. Unless that was the same, it is safe to do it again.",
      };
    case "already-used":
      return {
        tone: "bad",
        headline: "Not known",
        detail:
          "Either it went through and no node has its receipt now, or something that you did on another device took its place. Look at your account before you do it again.",
      };
  }
}

function creation({ action, receipt }: Entry): string {
  const { created } = receipt.inclusion.outcome;
  if (created !== undefined && action.operation.kind === "enrol") return `Their account is ${accountName(created)}. `;
  return created !== undefined && action.operation.kind === "createSpace" ? `It is space ${created}. ` : "";
}

export function Errands({ session: { outbox, connection } }: { session: Session }) {
  return (
    <div class="errands" role="log" aria-label="Your actions">
      {outbox.errands.value.map((errand) => {
        const { tone, headline, detail } = report(errand);
        return (
          <div key={errand.id} class={`errand is-${tone}`}>
            <span class="grow">
              <strong class={tone}>{headline}:</strong> {operationWords(errand.action.operation)}
              <small>{detail}</small>
            </span>
            {errand.fate.kind === "receipted" && <ReceiptButton client={connection.client} entry={errand.fate.entry} />}
            {tone !== "waiting" && (
              <button type="button" class="link" onClick={() => outbox.dismiss(errand)}>
                Close
              </button>
            )}
          </div>
        );
      })}
    </div>
  );
}
