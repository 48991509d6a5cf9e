package labeljoin.core.join;

/**
 * A newly matched label event that changed a label or a weight, for the completeness estimate.
 *
 * @param windowMask bit w is set if {@code labelTime <= eventTime + W} and the event changed window
 *     w's label or weight, whether or not that example has been emitted
 * @param attributed if false, the event may belong to any feed of the source of {@code feedIndex}
 */
public record LabelEffect(
    int feedIndex,
    boolean fraud,
    long eventTime,
    long labelTime,
    int windowMask,
    boolean attributed) {}
