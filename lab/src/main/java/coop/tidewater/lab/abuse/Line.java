package coop.tidewater.lab.abuse;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;

/** One connection of a {@link Siege}. It sends only in its turn, and only while the node takes what it sends. */
abstract class Line extends SimpleChannelInboundHandler<Object> {
    final Siege siege;
    private boolean wantsTurn;
    private boolean isQueued;
    private boolean hasHungUp;

    Line(Siege siege) {
        this.siege = siege;
    }

    abstract void addCodecsTo(ChannelPipeline pipeline);

    abstract void takeTurn(Channel channel);

    boolean listens() {
        return true;
    }

    final boolean hasHungUp() {
        return hasHungUp;
    }

    final void hangUp(Channel channel) {
        hasHungUp = true;
        channel.close();
    }

    final void askForTurn(Channel channel) {
        wantsTurn = true;
        if (isQueued) {
            return;
        }
        isQueued = true;
        siege.inTurn(() -> {
            isQueued = false;
            if (channel.isWritable()) {
                wantsTurn = false;
                takeTurn(channel);
            }
        });
    }

    @Override
    public final void channelWritabilityChanged(ChannelHandlerContext context) {
        if (wantsTurn && context.channel().isWritable()) {
            askForTurn(context.channel());
        }
    }

    /** Whatever went wrong, a new connection mends it. */
    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException)) {
            siege.count(Deed.problem(cause.getClass().getSimpleName()), 1);
        }
        context.close();
    }
}
