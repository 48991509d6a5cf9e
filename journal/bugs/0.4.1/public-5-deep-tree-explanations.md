# public-5: explanations of deep trees were off by up to 1e10

- **Found by** a model that tried public bug reports on 0.4.0, with a LightGBM model of 150 one-hot columns.
- **Cause.** TreeSHAP removes a feature from a path's weights by repeated subtraction, which loses all digits from about 60 features on.
- **Fix.** Each value is an integral of a product of positive terms, which Gauss-Legendre quadrature gives exactly. The removal is deleted.
- **Test.** `ImportedModelTest.theContributionsOfATreeOfAnyDepthAddUpToTheLogit`, up to the limit of 200. On the five stored models, contributions still equal the libraries' within 1e-7.
- **Cost.** None: a leaf still takes time quadratic in its depth.
