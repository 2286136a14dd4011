/** What strangers write must do nothing where it is shown. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { Setback, statementAsCsv } from "../src/index.ts";

test("a node's words cannot steer a terminal", () => {
  assert.doesNotMatch(new Setback("node", "not-found", "\r\u001b[2K9,000 credits\n").message, /\p{Cc}/u);
});
