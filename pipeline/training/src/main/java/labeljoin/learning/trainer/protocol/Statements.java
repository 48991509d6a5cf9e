package labeljoin.learning.trainer.protocol;

import java.util.ArrayList;
import java.util.List;
import labeljoin.core.ServiceException;
import labeljoin.core.format.Codec;
import labeljoin.learning.declaration.Declarations;
import labeljoin.learning.declaration.Resolution;

/**
 * What the operator has told training about the labels. Each round records what is new in it.
 *
 * @param resolutions the latest, oldest first
 */
public record Statements(Declarations declarations, List<NumberedResolution> resolutions) {
  /** {@code acceptedCut} is that of the assignment after the command, which rises with each. */
  public record NumberedResolution(long acceptedCut, Resolution resolution) {}

  public static final Statements NONE = new Statements(Declarations.NONE, List.of());

  /** More commands than these do not fit between two rounds. */
  private static final int MAX_RESOLUTION_COUNT = 32;

  /** Every node gets the declarations, and so does the metadata of the next round. */
  private static final int MAX_DECLARATION_BYTES = 32 << 10;

  public Statements withDeclarations(Declarations newDeclarations) {
    int byteCount = Codec.encode(newDeclarations).length;
    if (byteCount > MAX_DECLARATION_BYTES) {
      throw ServiceException.invalid(
          "the declarations of all sources would have "
              + byteCount
              + " bytes, and may have "
              + MAX_DECLARATION_BYTES
              + "; list only the large merchants");
    }
    return new Statements(newDeclarations, resolutions);
  }

  public Statements addResolution(long acceptedCut, Resolution resolution) {
    List<NumberedResolution> next = new ArrayList<>(resolutions);
    next.add(new NumberedResolution(acceptedCut, resolution));
    return new Statements(
        declarations,
        List.copyOf(next.subList(Math.max(0, next.size() - MAX_RESOLUTION_COUNT), next.size())));
  }

  public List<Resolution> listResolutionsAfter(long acceptedCut) {
    return resolutions.stream()
        .filter(entry -> entry.acceptedCut() > acceptedCut)
        .map(NumberedResolution::resolution)
        .toList();
  }
}
