/** Stands in for Firefox's push service, on loopback: Web Push on one side, and the browser's WebSocket on the other. */
import { createPublicKey, randomUUID, verify } from "node:crypto";
import { once } from "node:events";
import { createServer, type IncomingMessage } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import { type WebSocket, WebSocketServer } from "ws";

export class PushService {
  /** What the browser has answered to each push. 100 says that it decrypted it, and that the worker dealt with it. */
  readonly acknowledgements: number[] = [];
  /** The sender's key, by channel. */
  readonly #channels = new Map<string, Buffer>();
  readonly #server = createServer(async (request, response) => response.writeHead(await this.#take(request)).end());
  #browser: WebSocket | undefined;

  get origin(): string {
    return `http://127.0.0.1:${(this.#server.address() as AddressInfo).port}`;
  }

  async start(): Promise<void> {
    new WebSocketServer({ server: this.#server }).on("connection", (browser) => {
      this.#browser = browser;
      browser.on("message", (data) => this.#hear(JSON.parse(String(data))));
    });
    await once(this.#server.listen(0, "127.0.0.1"), "listening");
  }

  stop(): void {
    this.#browser?.terminate();
    this.#server.close().closeAllConnections();
  }

  #hear(message: { messageType?: string; channelID: string; key: string; updates: { code: number }[] }): void {
    const { messageType, channelID } = message;
    const reply = (more = {}) => this.#browser?.send(JSON.stringify({ messageType, channelID, status: 200, ...more }));
    if (messageType === "hello") {
      reply({ uaid: "1".repeat(32), use_webpush: true });
    } else if (messageType === "register") {
      this.#channels.set(channelID, Buffer.from(message.key, "base64url"));
      reply({ pushEndpoint: `${this.origin}/${channelID}` });
    } else if (messageType === "unregister") {
      this.#channels.delete(channelID);
      reply();
    } else if (messageType === "ack") {
      this.acknowledgements.push(...message.updates.map(({ code }) => code));
    }
  }

  async #take(request: IncomingMessage): Promise<number> {
    const channelID = String(request.url).slice(1);
    const key = this.#channels.get(channelID);
    if (!key) return 410;
    if (!request.headers.ttl || !this.#isSignedBy(key, String(request.headers.authorization))) return 401;
    const data = (await buffer(request)).toString("base64url");
    const headers = { encoding: request.headers["content-encoding"] };
    this.#browser?.send(
      JSON.stringify({ messageType: "notification", channelID, version: randomUUID(), data, headers }),
    );
    return 201;
  }

  #isSignedBy(point: Buffer, authorization: string): boolean {
    const [, header, claims = "", signature = "", named] =
      /^vapid t=(.+)\.(.+)\.(.+), k=(.+)$/.exec(authorization) ?? [];
    const [x, y] = [1, 33].map((start) => point.subarray(start, start + 32).toString("base64url")) as [string, string];
    const key = createPublicKey({ format: "jwk", key: { kty: "EC", crv: "P-256", x, y } });
    return (
      named === point.toString("base64url") &&
      JSON.parse(Buffer.from(claims, "base64url").toString()).aud === this.origin &&
      verify(
        "sha256",
        Buffer.from(`${header}.${claims}`),
        { key, dsaEncoding: "ieee-p1363" },
        Buffer.from(signature, "base64url"),
      )
    );
  }
}
