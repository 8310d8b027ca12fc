package org.hopproof.router.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.ScheduledFuture;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.formats.bgp.TestMessages;
import org.hopproof.verifier.VerdictListener;
import org.hopproof.verifier.Verifier;
import org.hopproof.verifier.VerifierSession;
import org.hopproof.verifier.watch.RouteTable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.helpers.NOPLogger;

/** Records watched routes, and reports verdicts only when a test calls {@link #reportVerdicts}. */
public final class ManualVerifier implements Verifier {
    /** Every route announced so far. */
    public final List<Update> announcements = new ArrayList<>();

    private final List<Session> sessions = new CopyOnWriteArrayList<>();
    private final List<EventLoop> eventLoops = List.of(new InlineEventLoop(), new InlineEventLoop());

    private final EventLoop routerLoop = new InlineEventLoop();
    private boolean isReporting;

    /** The logger of the routers that are created later. */
    public Logger log = NOPLogger.NOP_LOGGER;

    /** While set, the routes for the verifier and its verdicts for the router are collected here and not run. */
    public @Nullable List<Runnable> deferredTasks;

    /** The number of {@link #announcements} that only named another route. */
    public int alikeCount;

    /** The number of watched routes that were withdrawn, and not replaced under their id. */
    public int withdrawalCount;

    /** Past this many routes of all sessions, an announcement is refused as by the real verifier. */
    public int maxWatchedRouteCount = Integer.MAX_VALUE;

    private final List<Runnable> timerTasks = new ArrayList<>();

    /** Runs the tasks that were scheduled before the call. */
    public void runTimerTasks() {
        List<Runnable> dueTasks = List.copyOf(timerTasks);
        timerTasks.clear();
        dueTasks.forEach(Runnable::run);
    }

    /** Runs each task in the calling thread. */
    private final class InlineEventLoop extends DefaultEventLoop {
        @Override
        public void execute(Runnable task) {
            if (deferredTasks == null || (this == routerLoop && !isReporting)) {
                task.run();
            } else {
                deferredTasks.add(task);
            }
        }

        @Override
        public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
            if (delay == 0) {
                task.run();
            } else {
                timerTasks.add(task);
            }
            return null;
        }
    }

    public RouterContext createContext(RouterMemory memory) {
        return RouterContext.create(this, routerLoop, memory, log);
    }

    public ConfiguredRouter createRouter(ListenerSettings settings, RouterMemory memory) {
        return new ConfiguredRouter("BGP", InetAddress.getLoopbackAddress(), settings, createContext(memory));
    }

    /** Sends {@code stream} in reads of random lengths. */
    public static void sendInRandomReads(EmbeddedChannel channel, byte[] stream, Random random) {
        for (int offset = 0; offset < stream.length; ) {
            int length = Math.min(stream.length - offset, 1 + random.nextInt(random.nextBoolean() ? 20 : 12_000));
            channel.writeInbound(Unpooled.wrappedBuffer(stream, offset, length));
            offset += length;
        }
    }

    @Override
    public List<EventLoop> getEventLoops() {
        return eventLoops;
    }

    private final class Session implements VerifierSession {
        final VerdictListener listener;
        final Map<Long, Update> routes = new LinkedHashMap<>();
        final Map<Long, Byte> reportedVerdicts = new LinkedHashMap<>();

        Session(VerdictListener listener) {
            this.listener = listener;
        }

        @Override
        public void verify(long requestId, Update update, boolean withEvidence) {
            throw new AssertionError("routers only announce");
        }

        @Override
        public void announce(long routeId, Update update) {
            removeRoute(routeId);
            if (sessions.stream().mapToInt(session -> session.routes.size()).sum() >= maxWatchedRouteCount) {
                listener.onVerdict(routeId, RouteTable.TABLE_FULL);
                return;
            }
            routes.put(routeId, update.copy());
            announcements.add(readRoute(routeId).copy());
        }

        @Override
        public boolean announceAlike(long routeId, long watchedRouteId) {
            assertThat(routes).doesNotContainKey(routeId).containsKey(watchedRouteId);
            routes.put(routeId, routes.get(watchedRouteId).copy());
            announcements.add(readRoute(routeId).copy());
            alikeCount++;
            return true;
        }

        /** Like the real verifier, it reads the prefix from the router's store at each use. */
        Update readRoute(long routeId) {
            Update route = routes.get(routeId);
            listener.getPrefixSource().readPrefix(routeId, route);
            return route;
        }

        @Override
        public void withdraw(long routeId) {
            withdrawalCount += routes.containsKey(routeId) ? 1 : 0;
            removeRoute(routeId);
        }

        private void removeRoute(long routeId) {
            routes.remove(routeId);
            reportedVerdicts.remove(routeId);
        }

        @Override
        public void close() {
            sessions.remove(this);
        }
    }

    public static Result createResult(Verdict verdict) {
        Result result = new Result();
        result.verdict = verdict;
        result.leakProven = verdict == Verdict.INVALID;
        return result;
    }

    public void reportVerdicts(Verdict verdict) {
        reportVerdicts(route -> createResult(verdict));
    }

    /** Gives every watched route its result, as its first verdict or as a change. */
    public void reportVerdicts(Function<Update, Result> resultFunction) {
        isReporting = true;
        for (Session session : sessions) {
            session.routes.forEach((routeId, route) -> {
                Result result = resultFunction.apply(session.readRoute(routeId));
                Byte previous = session.reportedVerdicts.put(routeId, RouteVerdict.encodeForStore(result));
                if (previous == null) {
                    session.listener.onVerdict(routeId, result);
                } else if (previous != RouteVerdict.encodeForStore(result)) {
                    session.listener.onVerdictChange(routeId, result);
                }
            });
            session.listener.onFlush();
        }
        isReporting = false;
    }

    public int getSessionCount() {
        return sessions.size();
    }

    public void abortFirstSession() {
        sessions.remove(0).listener.onSessionAbort("a planted cause");
    }

    public List<String> getWatchedRoutes() {
        return sessions.stream()
                .flatMap(session -> session.routes.keySet().stream().map(session::readRoute))
                .map(TestMessages::describeRoute)
                .sorted()
                .toList();
    }

    @Override
    public EventLoop getEventLoop() {
        return eventLoops.get(0);
    }

    @Override
    public VerifierSession openSession(VerdictListener listener) {
        Session session = new Session(listener);
        sessions.add(session);
        return session;
    }

    @Override
    public CompletableFuture<Preview> previewPolicy(Policy proposed, int maxChangeCount) {
        throw new AssertionError("routers do not preview policies");
    }
}
