/** Libraries that few visits need. Each is in the page as text, and is run only when it is first used, so that the page starts sooner. */
import type { qr } from "./qr.ts";
import type { sheetReader } from "./sheet-reader.ts";

interface Libraries {
  readonly qr: typeof qr;
  readonly sheetReader: typeof sheetReader;
}

export function library<Name extends keyof Libraries>(name: Name): Libraries[Name] {
  const scope = globalThis as Partial<Libraries>;
  const text = document.getElementById(`${name}-source`)?.textContent;
  if (!scope[name]) document.head.append(Object.assign(document.createElement("script"), { text }));
  return scope[name] as Libraries[Name];
}
