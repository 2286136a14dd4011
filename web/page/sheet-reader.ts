/** A script of its own, which `deferred.ts` runs. */
import { registerOfSheet, rowsOfSheet } from "../src/sheet.ts";

export const sheetReader = { registerOfSheet, rowsOfSheet };
Object.assign(globalThis, { sheetReader });
