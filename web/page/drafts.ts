/** What has been typed into forms and not sent, for as long as the page is open. */
const drafts = new Map<string, FormData>();

/** Puts back what the form held when it was last on the screen, and keeps what is typed from now on. */
export function keepDraftOf(form: HTMLFormElement, button: string): void {
  // Nothing here tells one item's form from another's.
  if (form.closest("li")) return;
  const card = form.closest("section")?.querySelector("h2")?.textContent;
  const place = [location.hash || "#account", card, button].join("\n");
  drafts.get(place)?.forEach((value, name) => {
    const field = form.elements.namedItem(name);
    if (field && typeof value === "string") (field as HTMLInputElement).value = value;
  });
  form.oninput = () => drafts.set(place, new FormData(form));
  form.onreset = () => void drafts.delete(place);
}
