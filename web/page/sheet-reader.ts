/** A script of its own, which `deferred.ts` runs. */
import { rowsOfSheet } from "../src/sheet.ts";

export const sheetReader = { rowsOfSheet };
Object.assign(globalThis, { sheetReader });
