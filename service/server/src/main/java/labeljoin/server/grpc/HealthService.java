package labeljoin.server.grpc;

import io.grpc.ServerServiceDefinition;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.protobuf.services.HealthStatusManager;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import labeljoin.api.v1.LabeljoinGrpc;
import labeljoin.core.ServiceException;

/** Reports a scorer's readiness, as {@code /readyz} does, through {@code grpc.health.v1}. */
final class HealthService implements AutoCloseable {
  private static final long POLL_INTERVAL_MILLIS = 250;

  private final HealthStatusManager manager = new HealthStatusManager();
  private final Runnable readinessCheck;
  private final ScheduledFuture<?> poll;

  /** {@code readinessCheck} throws a {@link ServiceException} unless the scorer is ready. */
  HealthService(Runnable readinessCheck, ScheduledExecutorService loop) {
    this.readinessCheck = readinessCheck;
    updateStatus();
    poll =
        loop.scheduleWithFixedDelay(
            this::updateStatus, POLL_INTERVAL_MILLIS, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  ServerServiceDefinition bindService() {
    return manager.getHealthService().bindService();
  }

  /** Reports {@code NOT_SERVING} from now on. */
  @Override
  public void close() {
    if (poll.cancel(false)) {
      manager.enterTerminalState();
    }
  }

  private void updateStatus() {
    ServingStatus status = ServingStatus.SERVING;
    try {
      readinessCheck.run();
    } catch (ServiceException notReady) {
      status = ServingStatus.NOT_SERVING;
    }
    manager.setStatus(HealthStatusManager.SERVICE_NAME_ALL_SERVICES, status);
    manager.setStatus(LabeljoinGrpc.SERVICE_NAME, status);
  }
}
