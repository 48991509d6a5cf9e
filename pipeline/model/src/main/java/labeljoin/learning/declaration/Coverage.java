package labeljoin.learning.declaration;

import java.util.List;

/**
 * The merchants whose fraud a source reports.
 *
 * @param only whether it reports only {@code merchantIds}, rather than all others
 */
public record Coverage(boolean only, List<String> merchantIds) {
  public Coverage {
    merchantIds = merchantIds.stream().distinct().sorted().toList();
  }

  public boolean coversMerchant(String merchantId) {
    return merchantIds.contains(merchantId) == only;
  }
}
