package labeljoin.server.s3;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.URI;
import java.time.Duration;
import java.util.Base64;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.config.BucketLocation;
import labeljoin.core.runtime.BlobStore;
import labeljoin.server.runtime.ThreadPriorities;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.core.async.AsyncRequestBody;
import software.amazon.awssdk.core.async.AsyncResponseTransformer;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.client.config.SdkAdvancedAsyncClientOption;
import software.amazon.awssdk.http.nio.netty.NettyNioAsyncHttpClient;
import software.amazon.awssdk.http.nio.netty.SdkEventLoopGroup;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3AsyncClient;
import software.amazon.awssdk.services.s3.S3AsyncClientBuilder;
import software.amazon.awssdk.services.s3.model.DeleteObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * A {@link BlobStore} in an S3-compatible bucket, with the AWS SDK's default credentials. It uses
 * PutObject, GetObject, ListObjectsV2 and DeleteObject, and no multipart upload. The SDK makes up
 * to three attempts with backoff. All threads yield to scoring.
 */
public final class S3BlobStore implements BlobStore, AutoCloseable {
  private static final int MAX_CONNECTION_COUNT = 512;
  private static final int THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);
  private static final long MIN_ATTEMPT_TIMEOUT_MILLIS = 4000;

  /** An attempt gets one more millisecond for each this many bytes. */
  private static final int MIN_BYTES_PER_MILLI = 500;

  private static final int ATTEMPT_TIMEOUTS_PER_CALL = 4;

  /** The time of a larger read depends on its size. */
  private static final int MAX_HEDGED_BYTES = 1 << 20;

  /** Reads come in bursts, and a new connection costs round trips. */
  private static final Duration MAX_IDLE_TIME = Duration.ofSeconds(15);

  private final BucketLocation location;
  private final String bucketName;
  private final String keyPrefix;

  /** Creates the client, resolves credentials and signs, all of which may block. */
  private final ScheduledExecutorService requestExecutor =
      Executors.newScheduledThreadPool(THREAD_COUNT, createThreadFactory("s3-request"));

  private final RequestHedger hedger =
      new RequestHedger(
          System::nanoTime,
          (nanos, task) -> requestExecutor.schedule(task, nanos, TimeUnit.NANOSECONDS));

  private @Nullable S3AsyncClient client;

  /** Makes no request, and so succeeds while the bucket is unavailable. */
  public S3BlobStore(BucketLocation location) {
    this.location = location;
    bucketName = location.getBucketName();
    keyPrefix = location.getKeyPrefix();
  }

  @Override
  public CompletableFuture<?> put(String key, byte[] content) {
    BlobStore.checkKey(key);
    return sendRequest(
        "write",
        key,
        content.length,
        s3 ->
            s3.putObject(
                request ->
                    request
                        .bucket(bucketName)
                        .key(keyPrefix + key)
                        .contentMD5(
                            Base64.getEncoder().encodeToString(Md5Utils.computeMD5Hash(content)))
                        .overrideConfiguration(createTimeouts(content.length)),
                AsyncRequestBody.fromBytesUnsafe(content)));
  }

  @Override
  public CompletableFuture<byte[]> readRange(String key, long position, int length) {
    BlobStore.checkKey(key);
    return length <= MAX_HEDGED_BYTES
        ? hedger.sendRequest(() -> sendRead(key, position, length))
        : sendRead(key, position, length);
  }

  private CompletableFuture<byte[]> sendRead(String key, long position, int length) {
    return sendRequest(
        "read",
        key,
        length,
        s3 ->
            s3.getObject(
                    request ->
                        request
                            .bucket(bucketName)
                            .key(keyPrefix + key)
                            .range("bytes=" + position + "-" + (position + length - 1))
                            .overrideConfiguration(createTimeouts(length)),
                    AsyncResponseTransformer.toBytes())
                .thenApply(response -> checkLength(response.asByteArrayUnsafe(), length)));
  }

  @Override
  public CompletableFuture<Page> list(String prefix, @Nullable String token) {
    return sendRequest(
        "list",
        prefix,
        0,
        s3 ->
            s3.listObjectsV2(
                    request ->
                        request
                            .bucket(bucketName)
                            .prefix(keyPrefix + prefix)
                            .continuationToken(token)
                            .overrideConfiguration(createTimeouts(0)))
                .thenApply(this::toPage));
  }

  @Override
  public CompletableFuture<?> delete(String key) {
    BlobStore.checkKey(key);
    return sendRequest(
        "delete",
        key,
        0,
        s3 ->
            s3.deleteObject(
                    request ->
                        request
                            .bucket(bucketName)
                            .key(keyPrefix + key)
                            .overrideConfiguration(createTimeouts(0)))
                .exceptionallyCompose(
                    // Amazon S3 answers 204 for an absent key, and Google Cloud Storage 404.
                    failure ->
                        hasErrorCode(ServiceException.unwrap(failure), "NoSuchKey")
                            ? CompletableFuture.completedFuture(
                                DeleteObjectResponse.builder().build())
                            : CompletableFuture.failedFuture(failure)));
  }

  @Override
  public synchronized void close() {
    requestExecutor.shutdownNow();
    if (client != null) {
      client.close();
    }
  }

  private Page toPage(ListObjectsV2Response response) {
    return new Page(
        response.contents().stream()
            .map(object -> new Entry(object.key().substring(keyPrefix.length()), object.size()))
            .filter(entry -> KEY_PATTERN.matcher(entry.key()).matches())
            .toList(),
        Objects.requireNonNull(response.isTruncated(), "a page has no IsTruncated")
            ? Objects.requireNonNull(
                response.nextContinuationToken(), "a truncated page has no NextContinuationToken")
            : null);
  }

  /** S3 shortens a range that passes the object's end, without an error. */
  private static byte[] checkLength(byte[] content, int expectedLength) {
    if (content.length != expectedLength) {
      throw ServiceException.unavailable(
          "the response has " + content.length + " bytes; expected " + expectedLength);
    }
    return content;
  }

  private <T> CompletableFuture<T> sendRequest(
      String verb, String key, int byteCount, Function<S3AsyncClient, CompletableFuture<T>> send) {
    long timeoutMillis = ATTEMPT_TIMEOUTS_PER_CALL * computeAttemptTimeoutMillis(byteCount);
    return CompletableFuture.supplyAsync(() -> send.apply(getClient()), requestExecutor)
        .thenCompose(response -> response)
        .orTimeout(timeoutMillis, TimeUnit.MILLISECONDS)
        .exceptionally(
            failure -> {
              Throwable cause = ServiceException.unwrap(failure);
              String reason =
                  cause instanceof TimeoutException
                      ? "no response within " + timeoutMillis + " ms"
                      : Objects.requireNonNullElse(cause.getMessage(), cause.toString());
              throw new ServiceException(
                  hasErrorCode(cause, "NoSuchKey") ? ErrorCode.NOT_FOUND : ErrorCode.UNAVAILABLE,
                  hasErrorCode(cause, "AccessDenied") ? ServiceException.BUCKET_ACCESS_DENIED : "",
                  "cannot " + verb + " " + location.url() + "/" + key + ": " + reason);
            });
  }

  /** The SDK has a class for a code only in the operations for which Amazon S3 returns it. */
  private static boolean hasErrorCode(Throwable failure, String code) {
    return failure instanceof S3Exception refusal
        && refusal.awsErrorDetails() != null
        && code.equals(refusal.awsErrorDetails().errorCode());
  }

  private static long computeAttemptTimeoutMillis(int byteCount) {
    return MIN_ATTEMPT_TIMEOUT_MILLIS + byteCount / MIN_BYTES_PER_MILLI;
  }

  private static AwsRequestOverrideConfiguration createTimeouts(int byteCount) {
    return AwsRequestOverrideConfiguration.builder()
        .apiCallAttemptTimeout(Duration.ofMillis(computeAttemptTimeoutMillis(byteCount)))
        .build();
  }

  private synchronized S3AsyncClient getClient() {
    if (client == null) {
      client = createClient();
    }
    return client;
  }

  private S3AsyncClient createClient() {
    S3AsyncClientBuilder builder =
        S3AsyncClient.builder()
            .httpClientBuilder(
                NettyNioAsyncHttpClient.builder()
                    .maxConcurrency(MAX_CONNECTION_COUNT)
                    .connectionMaxIdleTime(MAX_IDLE_TIME)
                    .eventLoopGroupBuilder(
                        SdkEventLoopGroup.builder()
                            .numberOfThreads(THREAD_COUNT)
                            .threadFactory(createThreadFactory("s3-io"))))
            .asyncConfiguration(
                options ->
                    options.advancedOption(
                        SdkAdvancedAsyncClientOption.FUTURE_COMPLETION_EXECUTOR, Runnable::run))
            .overrideConfiguration(
                options -> options.retryStrategy(AwsRetryStrategy.standardRetryStrategy()))
            // Many compatible servers refuse the SDK's trailing checksums; all check Content-MD5.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
    String region = location.region();
    if (location.endpoint() != null) {
      builder.endpointOverride(URI.create(location.endpoint())).forcePathStyle(true);
      if (region == null) {
        region = SdkSystemSetting.AWS_REGION.getStringValue().orElse(Region.US_EAST_1.id());
      }
    }
    return (region == null ? builder : builder.region(Region.of(region))).build();
  }

  private static ThreadFactory createThreadFactory(String name) {
    ThreadFactory factory = new DefaultThreadFactory(name, true);
    return task ->
        factory.newThread(
            () -> {
              ThreadPriorities.markBackground();
              task.run();
            });
  }
}
