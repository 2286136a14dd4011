/** Whose filtered feeds have an action. */
import { Action } from "../src/actions.ts";
import { isAbout } from "../src/feed.ts";
import type { Verdict } from "../src/outcome.ts";
import type { Entry } from "../src/receipts.ts";
import { decode } from "../src/wire.ts";

const NUMBERS = Array.from({ length: 12 }, (_, number) => BigInt(number));
const CREATED = 11n;

/** The accounts and the spaces if it is done, and then if it is refused. A collection is refused by bouncing. */
export function concerned(bytes: Uint8Array): string {
  const action = decode(Action, bytes);
  const verdicts: Verdict[] = ["done", action.operation.kind === "collect" ? "payer short" : "insufficient funds"];
  return verdicts
    .flatMap((verdict) => {
      const outcome = { verdict, created: verdict === "done" ? CREATED : undefined };
      const entry = { action, receipt: { inclusion: { outcome } } } as Entry;
      return [
        NUMBERS.filter((each) => isAbout(entry, [each], [])),
        NUMBERS.filter((each) => isAbout(entry, [], [each])),
      ];
    })
    .join("; ");
}
