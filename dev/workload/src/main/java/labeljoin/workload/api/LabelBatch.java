package labeljoin.workload.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/labels}.
 *
 * @param attributed if false, the labels may belong to any partition of the source
 */
public record LabelBatch(
    String source,
    int partition,
    List<Label> labels,
    @Nullable Long watermark,
    boolean attributed) {
  public LabelBatch(String source, int partition, List<Label> labels, @Nullable Long watermark) {
    this(source, partition, labels, watermark, true);
  }
}
