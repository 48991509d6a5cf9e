package labeljoin.core.cluster;

import java.util.concurrent.CompletableFuture;
import labeljoin.core.format.Codec;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * An operator's command with its {@link CommandGuard}. Every command travels in one.
 *
 * @param tokenHash release 0.4.0 neither sends nor checks it
 * @param request the command's own request, encoded
 */
@SuppressWarnings("ArrayRecordComponent")
public record TimedCommand(long deadline, @Nullable String tokenHash, byte[] request) {
  /**
   * Runs in the task that has checked {@code guard}. If it waits before its first write, it must
   * check {@code guard} and the state that it depends on again, in the task of that write.
   */
  public interface Handler<Q, R> {
    CompletableFuture<R> handle(CommandGuard guard, Q request);
  }

  public static TimedCommand create(CommandGuard guard, Object request) {
    return new TimedCommand(guard.deadline(), guard.tokenHash(), Codec.encode(request));
  }

  public CommandGuard getGuard() {
    return new CommandGuard(deadline, tokenHash);
  }

  /** Returns the endpoint at which {@link #serveEndpoint} takes the requests of {@code command}. */
  public static <R> Endpoint<TimedCommand, R> wrapEndpoint(Endpoint<?, R> command) {
    return new Endpoint<>(
        "timed." + command.name(),
        command.formatVersion(),
        TimedCommand.class,
        command.replyType(),
        command.trafficClass());
  }

  /** It confirms the leadership first, so that a deposed controller refuses nothing. */
  public static <Q, R> void serveEndpoint(
      ControllerTerm term, Endpoint<Q, R> command, Handler<Q, R> handler) {
    term.serve(
        wrapEndpoint(command),
        (_, timed) ->
            term.confirmLeadership()
                .thenCompose(
                    _ -> {
                      CommandGuard guard = timed.getGuard();
                      guard.checkConditions(term);
                      return handler.handle(
                          guard, Codec.decode(timed.request, command.requestType()));
                    }));
  }

  /** Serves a command that release 0.4.0 sends without a guard, in that form too. */
  public static <Q, R> void serveBothForms(
      ControllerTerm term, Endpoint<Q, R> command, Handler<Q, R> handler) {
    serveEndpoint(term, command, handler);
    term.serve(command, (_, request) -> handler.handle(CommandGuard.NONE, request));
  }

  /** Sends a command of {@link #serveBothForms}, in the form that every controller knows. */
  public static <Q, R> CompletableFuture<R> sendSupportedForm(
      ClusterState state,
      CommandGuard guard,
      Endpoint<Q, R> command,
      Q request,
      long timeoutMillis,
      EventLoop replyLoop) {
    return state.getProtocolVersion() >= ProtocolVersions.RELEASE_0_4_1
        ? state.callController(
            wrapEndpoint(command), create(guard, request), timeoutMillis, replyLoop)
        : state.callController(command, request, timeoutMillis, replyLoop);
  }
}
