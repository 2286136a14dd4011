package coop.tidewater.lab.sim.net;

import coop.tidewater.replica.wire.Message;

/** A message with its size, worked out once however many peers it goes to. */
record SizedMessage(Message sent, Message received, int sizeBytes) {}
