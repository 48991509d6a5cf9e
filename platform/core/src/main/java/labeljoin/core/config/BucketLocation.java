package labeljoin.core.config;

import java.util.regex.Pattern;
import labeljoin.core.ServiceException;
import org.jspecify.annotations.Nullable;

/**
 * A prefix in an S3-compatible bucket.
 *
 * @param url {@code s3://BUCKET} or {@code s3://BUCKET/PREFIX}, without a trailing slash
 * @param endpoint null for Amazon S3
 * @param region null for that of the node's AWS settings
 */
public record BucketLocation(String url, @Nullable String endpoint, @Nullable String region) {
  private static final String SCHEME = "s3://";

  /** S3 allows keys of 1,024 bytes; the rest is for the object's own name. */
  private static final int MAX_URL_LENGTH = 512;

  private static final Pattern URL =
      Pattern.compile(SCHEME + "[a-z0-9][a-z0-9.-]{1,61}[a-z0-9](/[\\w-][\\w.-]*)*");
  private static final Pattern ENDPOINT =
      Pattern.compile("https?://([A-Za-z0-9][A-Za-z0-9.-]{0,252}|\\[[0-9A-Fa-f:]+])(:\\d{1,5})?");
  private static final Pattern REGION = Pattern.compile("[A-Za-z0-9-]{1,64}");

  /** Validates the values. An error names the field, after {@code fieldPrefix}. */
  public static BucketLocation parse(
      String fieldPrefix, String url, @Nullable String endpoint, @Nullable String region) {
    String trimmedUrl = removeTrailingSlash(url);
    if (trimmedUrl.length() > MAX_URL_LENGTH || !URL.matcher(trimmedUrl).matches()) {
      throw ServiceException.invalid(
          fieldPrefix
              + "url must be s3://BUCKET/PREFIX, of at most "
              + MAX_URL_LENGTH
              + " characters. BUCKET has 3 to 63 of [a-z0-9.-], and the optional PREFIX has"
              + " segments of [A-Za-z0-9._-] that do not start with a dot");
    }
    String trimmedEndpoint = endpoint == null ? null : removeTrailingSlash(endpoint);
    if (trimmedEndpoint != null && !ENDPOINT.matcher(trimmedEndpoint).matches()) {
      throw ServiceException.invalid(
          fieldPrefix + "endpoint must be http://HOST[:PORT] or https://HOST[:PORT]");
    }
    if (region != null && !REGION.matcher(region).matches()) {
      throw ServiceException.invalid(fieldPrefix + "region must match " + REGION);
    }
    return new BucketLocation(trimmedUrl, trimmedEndpoint, region);
  }

  public String getBucketName() {
    return url.substring(SCHEME.length()).split("/", 2)[0];
  }

  /** Returns what precedes every key: nothing, or a path that ends with a slash. */
  public String getKeyPrefix() {
    int slashIndex = url.indexOf('/', SCHEME.length());
    return slashIndex < 0 ? "" : url.substring(slashIndex + 1) + "/";
  }

  private static String removeTrailingSlash(String text) {
    return text.endsWith("/") ? text.substring(0, text.length() - 1) : text;
  }
}
