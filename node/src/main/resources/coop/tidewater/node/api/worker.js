// Keeps the members' page on the device, so that it opens at once, and while its host is down; and shows the mirror's pushes.
// It is no guard against the host: the browser takes a new version of this file from there whenever it can.
const PAGE_HASH = "sha256-cc/UncS0tnMcWPh2D+5IgOvOOk4g57DrTrU1VJveFFM=";
const PAGE = new URL(".", location.href).href;
const CACHE = "commons-page";

async function fetchAndKeep() {
  const response = await fetch(PAGE, { integrity: PAGE_HASH, cache: "no-store" });
  await (await caches.open(CACHE)).put(PAGE, response.clone());
  return response;
}

/** Any script of this origin can write to the cache, so a false page, served once, could otherwise stay for good. */
async function kept() {
  const response = await (await caches.open(CACHE)).match(PAGE);
  const digest = await crypto.subtle.digest("SHA-256", await response.clone().arrayBuffer());
  if (`sha256-${btoa(String.fromCharCode(...new Uint8Array(digest)))}` !== PAGE_HASH) throw new Error("it has changed");
  // The headers are not under the hash, so the cache's are not used.
  return new Response(response.body, { headers: { "content-type": "text/html; charset=utf-8" } });
}

addEventListener("install", (event) => event.waitUntil(fetchAndKeep().then(() => skipWaiting())));

addEventListener("fetch", (event) => {
  const path = event.request.url.split(/[?#]/)[0];
  if (event.request.mode !== "navigate" || (path !== PAGE && path !== `${PAGE}index.html`)) return;
  event.respondWith(
    kept()
      .catch(fetchAndKeep)
      .catch(() => fetch(event.request)),
  );
});

// A push is only the mirror's word, so it names no amount and no link. The page proves what has happened.
const NEWS = {
  payment: ["A payment has come in", "Open the page to see it, checked."],
  bounce: ["A monthly payment has bounced", "Open the page to see what is owed."],
  access: ["Your account's keys or guardians are changing", "If that is not your wish, open the page now and stop it."],
};

addEventListener("push", (event) => {
  const { topic, account } = event.data.json();
  if (!Object.hasOwn(NEWS, topic) || !/^\d{1,18}-\d\d$/.test(account)) return;
  const [title, advice] = NEWS[topic];
  const isWarning = topic === "access";
  event.waitUntil(
    registration.showNotification(title, {
      body: `Account ${account}. ${advice}`,
      tag: `${topic} ${account}`,
      renotify: true,
      requireInteraction: isWarning,
      data: isWarning ? "keys" : "account",
    }),
  );
});

addEventListener("notificationclick", (event) => {
  event.notification.close();
  event.waitUntil(clients.openWindow(`${PAGE}#${event.notification.data}`));
});
